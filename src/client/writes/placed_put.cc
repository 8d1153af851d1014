#include "client/writes/placed_put.h"

#include "base/probe.h"
#include "client/core/fate.h"
#include "client/core/round.h"
#include "client/core/stopwatch.h"
#include "client/placement/chooser.h"
#include "client/placement/placement.h"
#include "client/writes/copies.h"
#include "client/writes/leftovers.h"
#include "client/writes/lookout.h"
#include "client/writes/room_scout.h"
#include "client/writes/vigil.h"
#include "client/writes/write.h"

namespace leasehold::client {
namespace {

// Values travel to one chain until they have this many bytes. Among equally near chains, the next
// may then be another, so that a large batch keeps several nodes busy.
constexpr uint64_t kStripe = kMiB;
constexpr uint64_t kBytesOfARequest = 16 * kKiB;  // What a value costs its nodes besides its own.
// That many in a row share a partition, and so a shard of their nodes.
constexpr size_t kValuesInAPartition = 16;
// From that many refused attempts on, each value tries a chain of its own, so that a batch soon
// finds what room is left.
constexpr int kRefusalsBeforeScattering = 2;
constexpr int kRefusalsBeforeWaiting = 6;
// A table fills shard by shard, so a chain that has no place in one gets that many more tries.
constexpr int kOtherShards = 3;
// A pause fetches the map, perhaps from the very node that is silent. So a put first tries that
// many places, which is enough to get round any one node.
constexpr int kFailuresBeforePausing = 6;
constexpr Duration kLongestWaitForLeftovers = 2s;  // Those on a silent node outlast a failover.

bool met_silence(const Attempted& attempted) {
  return !attempted.result.ok() && fate_of(attempted.result.error()) == Fate::kSilence;
}

class PlacedPut {
 public:
  PlacedPut(Call& call, std::string_view prefix, const PlaceOptions& options)
      : call_(call),
        placement_(call.core().part<Placement>()),
        prefix_(prefix),
        options_(options),
        lookout_(call, prefix) {}

  // At most kWindow values. An error is that of those that were left.
  Result<> put(std::span<const PutValue> values, std::span<Result<std::string>> keys) {
    left_.reserve(values.size());
    for (size_t i = 0; i < values.size(); ++i) left_.push_back({&values[i], &keys[i]});
    search_ = {};
    silences_ = 0;
    Result<> going;
    while (!left_.empty() && going.ok()) going = step();
    for (const Entry& entry : left_) *entry.key = going.error();
    return going;
  }

 private:
  struct Entry {
    PutItem item(PutOptions options = {}) const {
      options.retention = value->retention.value_or(options.retention);
      return {**key, value->data, options, value->header, value->rest};
    }

    const PutValue* value;
    Result<std::string>* key;
    const Chain* chain = nullptr;  // In this attempt, if it is sent.
  };

  // A put looks for room without waiting, and then waits for a turn at one place. It does both
  // again until its wait is over. A turn ends early if another chain is seen to have room.
  struct Search {
    int refusals = 0;  // Attempts that had any.
    int other_shards = 0;
  };

  struct Attempt {
    enum Kind : uint8_t { kSearch, kWait, kLastChance };

    // A used chain that has the same nodes in another order. Values that pass each other there
    // each hold room on one node, and may all be refused on the next though some would fit.
    const Chain* twin_of(const Chain* chain) const {
      const auto* const twin = std::ranges::find_if(used, [&](const Chain* other) {
        return chain != nullptr && other != chain && other->nodes == chain->nodes;
      });
      return twin != used.end() ? *twin : nullptr;
    }

    Kind kind = kSearch;
    Duration wait{0};
    Spill spill;
    Patience::Load load;
    absl::InlinedVector<const Chain*, 2> used;
    std::optional<Vigil> vigil;
    const Chain* left_for = nullptr;  // It had room, so the wait was cut short.
  };

  struct Trouble {
    bool refused = false;
    bool full_shard = false;
    bool failed = false;
    std::optional<Error> final;
    std::vector<Leftovers::Leftover> leftovers;
  };

  Result<> step() {
    if (rpc::is_cancelled() && call_.interrupted(boot_time()))
      return Error{Errc::kInterrupted, "interrupted"};
    const Result<std::shared_ptr<const Chains>> found = chains_for(call_, prefix_, options_.copies);
    LH_TRY(found);
    const std::shared_ptr<const Chains>& chains = *found;
    if (chains->all().empty()) {
      call_.note({Errc::kUnavailable, "no partition has all of its copies up"});
      return call_.pause();
    }
    Attempt attempt;
    plan(attempt, *chains);
    if (attempt.kind == Attempt::kLastChance && std::exchange(has_leftovers_, false))
      return await_leftovers();
    const size_t before = left_.size();
    Trouble trouble = settle(attempt, send(attempt, *chains));
    if (left_.size() < before) note_progress();
    if (left_.empty() && trouble.leftovers.empty()) return {};
    has_leftovers_ |= !trouble.leftovers.empty();
    call_.core().part<Leftovers>().add(std::move(trouble.leftovers));
    return recover(attempt, trouble);
  }

  // The put's own earlier attempts may hold the room that it lacks. It then searches again.
  Result<> await_leftovers() {
    const Time until = std::min(call_.deadline(), boot_time() + kLongestWaitForLeftovers);
    for (; !call_.core().part<Leftovers>().is_idle() && boot_time() < until; rpc::sleep(5ms)) {
      if (call_.interrupted(boot_time())) return Error{Errc::kInterrupted, "interrupted"};
    }
    setbacks_.forget_refusals();
    search_ = {};
    return {};
  }

  Duration wait_left() const { return call_.started() + options_.wait - boot_time(); }
  uint64_t least_size() const {
    uint64_t least = UINT64_MAX;
    for (const Entry& entry : left_) least = std::min(least, entry.item().size());
    return least;
  }

  void plan(Attempt& attempt, const Chains& chains) {
    const auto near = options_.near.empty() ? std::nullopt : chains.from(options_.near);
    const Chains::View& view = near ? *near : chains.from_own_host();
    Comparison advice = lookout_.advise(chains, view, least_size());
    setbacks_.prefer(std::move(advice.better));
    // A chain that was busy for a moment is better than one that would evict. Silent ones are
    // avoided.
    if (std::exchange(was_spilt_, false)) setbacks_.forget_failures_of_preferred();
    const Chooser chooser(chains, view, placement_.avoided, setbacks_, boot_time());
    if (search_.refusals < kRefusalsBeforeWaiting || wait_left() <= 0s) {
      const auto choose = [&](uint64_t size) {
        return chooser.with_room_for(size, call_.random());
      };
      if (deal(chains, attempt, choose)) {
        attempt.spill = advice.bounds;
        return;
      }
    }
    // The search must have seen every chain as it is at the end of the wait.
    const bool is_last = chains.are_one_place() || search_began_ >= call_.started() + options_.wait;
    attempt.kind = is_last ? Attempt::kLastChance : Attempt::kWait;
    attempt.wait = std::clamp<Duration>(wait_left(), 0s, turn_);
    deal(chains, attempt, [&](uint64_t size) {
      return chooser.last_resort(size, turn_ == kFirstTurnOfAWait, call_.random());
    });
  }

  // Gives each value a chain and a new key, and says whether any got one.
  bool deal(const Chains& chains, Attempt& attempt,
            absl::FunctionRef<const Chain*(uint64_t size)> choose) {
    const uint64_t stripe = search_.refusals < kRefusalsBeforeScattering ? kStripe : 0;
    uint64_t number = placement_.fresh_keys.take_numbers(left_.size());
    const Chain* chain = nullptr;
    PartitionId partition = 0;
    uint64_t bytes = 0;
    size_t count = 0;
    for (Entry& entry : left_) {
      const uint64_t size = entry.item().size();
      if (chain == nullptr || bytes + size >= stripe) {
        chain = choose(size);
        if (const Chain* twin = attempt.twin_of(chain); twin != nullptr && search_.refusals > 0)
          chain = twin;
        bytes = count = 0;
        if (chain != nullptr && std::ranges::count(attempt.used, chain) == 0)
          attempt.used.push_back(chain);
      }
      entry.chain = chain;
      if (chain == nullptr) continue;
      if (count++ % kValuesInAPartition == 0) partition = chain->partition(call_.random());
      placement_.fresh_keys.make(
          **entry.key, prefix_, number++, partition, chains.routes().map.hashing,
          {chains.routes().map.cluster, chains.routes().way(partition).term});
      bytes += size + kBytesOfARequest;
      attempt.load.add(size);
    }
    return !attempt.used.empty();
  }

  // Its chains are known to be late, so no other was better, and there is no need to look into
  // them.
  bool is_last_resort(const Attempt& attempt) const {
    const Time soon = boot_time() + kAvoidBusy;
    return std::ranges::all_of(attempt.used, [&](const Chain* chain) {
      return placement_.avoided.has(chain->nodes, soon);
    });
  }

  // Gives a result for each value that has a chain.
  std::vector<Attempted> send(Attempt& attempt, const Chains& chains) {
    const bool tentative = attempt.kind != Attempt::kLastChance;
    // With nowhere else to go, a put outlasts faults under its name, as any other does.
    const bool stays = chains.are_one_place();
    const PutOptions options{.retention = options_.retention,
                             .wait = stays && !tentative ? options_.wait : attempt.wait};
    absl::InlinedVector<PutItem, 1> items;
    items.reserve(left_.size());
    for (const Entry& entry : left_) {
      if (entry.chain != nullptr) items.push_back(entry.item(options));
    }
    if (stays) return put_once(call_, items, true, kNever, tentative);

    const Duration time_left = std::max(call_.remaining(), call_.core().options.timeout / 16);
    Call once = call_.one_attempt(
        attempt.wait, std::min(placement_.patience.for_load(attempt.load, silences_), time_left),
        placement_.patience.for_each_mib(silences_));
    std::optional<RoomScout> scout;
    if (attempt.wait > 0s) {
      const uint64_t least = std::ranges::min(items, {}, &PutItem::size).size();
      scout.emplace(call_, chains, prefix_, least, items.front().options.retention.reads);
      once.leave_when([&] { return scout->look(*left_.front().chain); });
    } else if (!is_last_resort(attempt)) {
      const Duration patience = placement_.patience.until_doubt(attempt.load, silences_);
      attempt.vigil.emplace(call_, chains, prefix_, attempt.used, attempt.load, patience);
      once.test_silences(patience, [&](const Flow& flow, Duration silence) {
        const Vigil::Finding found = attempt.vigil->look(flow, silence);
        if (found == Vigil::Finding::kMoving && call_.remaining() > 0s)
          once.progressed(attempt.vigil->next_look_at(flow));
        return found == Vigil::Finding::kSilent;
      });
    }
    std::vector<Attempted> results = put_once(once, items, true, kNever, tentative, attempt.spill);
    if (scout) attempt.left_for = scout->found();
    if (std::ranges::any_of(results, met_silence)) {
      ++silences_;
    } else if (attempt.wait == 0s) {
      placement_.patience.note(attempt.load, boot_time() - once.started());
    }
    return results;
  }

  // Leaves only the values that are to be tried again.
  Trouble settle(const Attempt& attempt, std::span<const Attempted> results) {
    Trouble trouble;
    auto next = results.begin();
    const auto is_settled = [&](const Entry& entry) {
      if (entry.chain == nullptr) return false;
      const Attempted& attempted = *next++;
      return attempted.result.ok() || gives_up(entry, attempt, attempted, trouble);
    };
    size_t kept = 0;
    for (const Entry& entry : left_) {
      if (!is_settled(entry)) left_[kept++] = entry;
    }
    left_.resize(kept);
    return trouble;
  }

  // Learns what it can from a value that was not stored, and says whether that is its end.
  bool gives_up(const Entry& entry, const Attempt& attempt, const Attempted& attempted,
                Trouble& trouble) {
    const Error& error = attempted.result.error();
    const NodeSet& nodes = entry.chain->nodes;
    const Fate fate = fate_of(error);
    const bool is_silent = fate == Fate::kSilence;
    const NodeSet blamed = attempt.vigil && is_silent ? attempt.vigil->to_blame(nodes) : nodes;
    if (attempted.in_doubt) {
      LH_PROBE("placed.abandoned");
      trouble.leftovers.push_back({**entry.key, attempted.sent, is_silent ? blamed : NodeSet()});
    }
    if (error.reason == Reason::kSpilt) {
      was_spilt_ = true;
      lookout_.on_spilt(*entry.chain, **entry.key);
      return false;
    }
    if (fate == Fate::kTryAgain || is_silent) {
      call_.note(error);
      trouble.failed = true;
      if (error.reason == Reason::kNeverSent) return false;
      setbacks_.note_failure(nodes);
      if (!is_silent) return false;
      attempted.in_doubt ? placement_.avoided.add_silent(blamed, boot_time())
                         : placement_.avoid(blamed, kAvoidBusy);
      return false;
    }
    if (fate == Fate::kNoRoom && attempt.kind != Attempt::kLastChance) {
      LH_PROBE("placed.refused");
      trouble.refused = true;
      if (error.reason == Reason::kNoPlace && search_.other_shards < kOtherShards) {
        trouble.full_shard = true;
        return false;
      }
      if (attempt.twin_of(entry.chain) != nullptr) return false;
      setbacks_.note_refusal(nodes, entry.item().size());
      placement_.avoid(nodes, kAvoidFull, entry.item().size());
      return false;
    }
    if (fate == Fate::kInterrupted) {
      if (attempt.left_for == nullptr) trouble.final = error;
      return false;
    }
    *entry.key = error;
    return true;
  }

  void note_progress() {
    if (!call_.gave_up()) call_.progressed(boot_time());
    failures_ = 0;
    lookout_.on_progress();
  }

  Result<> recover(const Attempt& attempt, const Trouble& trouble) {
    if (trouble.final) return *trouble.final;
    if (attempt.kind == Attempt::kWait) {
      if (trouble.refused) turn_ = std::min(2 * turn_, wire::kMaxDuration);
      setbacks_.forget_refusals();
      if (attempt.left_for != nullptr) setbacks_.note_room(attempt.left_for->nodes);
      search_ = {};
      search_began_ = boot_time();
    } else if (trouble.refused) {
      ++(trouble.full_shard ? search_.other_shards : search_.refusals);
    }
    if (!trouble.failed) return {};
    if (call_.gave_up()) return *call_.gave_up();
    return ++failures_ < kFailuresBeforePausing && call_.remaining() > 0s ? Result<>()
                                                                          : call_.pause();
  }

  Call& call_;
  Placement& placement_;
  std::string_view prefix_;
  const PlaceOptions& options_;
  Lookout lookout_;
  absl::InlinedVector<Entry, 1> left_;
  Setbacks setbacks_;
  Search search_;
  Time search_began_ = call_.started();
  Duration turn_ = kFirstTurnOfAWait;
  bool was_spilt_ = false;  // In the last attempt.
  bool has_leftovers_ = false;
  int silences_ = 0;  // Attempts of this window that met any.
  int failures_ = 0;  // Attempts that had any, since the last that settled a value.
};

}  // namespace

// Once a window has failed, the rest would only wait as long again, and fail too.
std::vector<Result<std::string>> put_placed(Core& core, std::string_view prefix,
                                            std::span<const PutValue> values,
                                            const PlaceOptions& options) {
  for (const Result<>& valid : {FreshKeys::check_prefix(prefix, options.copies == 1),
                                check_put_options({options.retention, false, options.wait})}) {
    if (!valid.ok()) return {values.size(), valid.error()};
  }
  std::vector<Result<std::string>> keys(values.size());
  Call call(core, options.wait);
  const Stopwatch watch(call, "put under", prefix, values.size());
  PlacedPut put(call, prefix, options);
  Result<> going;
  size_t next = 0;
  for (size_t count = 0; next < values.size() && going.ok(); next += count) {
    count = std::min(kWindow, values.size() - next);
    going = put.put(values.subspan(next, count), std::span(keys).subspan(next, count));
  }
  for (; next < keys.size(); ++next) keys[next] = going.error();
  return keys;
}

void discard_placed(Core& core, std::span<Result<std::string>> keys) {
  std::vector<Leftovers::Leftover> leftovers;
  for (Result<std::string>& key : keys) {
    if (key.ok()) leftovers.push_back({std::move(*key)});
  }
  core.part<Leftovers>().add(std::move(leftovers));
}

}  // namespace leasehold::client
