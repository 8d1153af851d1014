#include "client/queue/queue_put.h"

#include <set>

#include "base/error.h"
#include "client/core/questions.h"
#include "client/core/stopwatch.h"
#include "client/placement/chooser.h"
#include "client/placement/placement.h"
#include "client/queue/queue_census.h"
#include "client/queue/queue_limit.h"
#include "client/queue/queue_readers.h"
#include "client/queue/queue_turn.h"
#include "client/queue/queue_writes.h"
#include "client/reads/lookup.h"
#include "client/writes/copies.h"
#include "client/writes/lookout.h"
#include "client/writes/write.h"

namespace leasehold::client {
namespace {

constexpr uint64_t kRunsInAShare = 8;
constexpr uint64_t kLongestRun = 16 * kMiB;
constexpr size_t kFullChains = 6;  // That are tried before the cluster counts as full.
// Tiny items fill tables, and a table fills shard by shard. So they try that many more partitions.
constexpr uint64_t kTinyItem = kKiB;
constexpr size_t kFullShards = 48;
constexpr Duration kPingTime = 50ms;
constexpr Duration kLongestWaitInATurn = 16s;

// Some items, from the first attempt until each has its result.
class Run {
 public:
  struct Task {
    Call& call;
    std::string_view queue;
    uint64_t limit;
    const QueuePutOptions& options;
    Turn* turn;  // Under `max_items`. It must last while an item may land.
    uint32_t copies;
  };

  explicit Run(const Task& task)
      : task_(task), call_(task.call), placement_(call_.core().part<Placement>()) {}

  void add(const QueueItem& item, Result<>& result) { left_.push_back({&item, &result}); }

  // An error is that of the items that were left.
  Result<> run() {
    Result<> going;
    while (!left_.empty() && going.ok()) {
      // A standby has every copy, since receipts are kept only for those of ordinary partitions.
      const auto chains = chains_for(call_, prefix_, in_doubt() ? 0 : task_.copies);
      going = chains.ok() ? step(**chains) : chains.error();
    }
    for (const Entry& entry : left_) *entry.result = error_of_put(going.error(), entry.in_doubt);
    return going;
  }

 private:
  struct Entry {
    const QueueItem* item;
    Result<>* result;
    std::string key;
    bool in_doubt = false;
  };
  struct Target {
    uint16_t head;
    PartitionId partition;
    bool sound;                 // None of its chain is being avoided.
    size_t rank;                // Among the holders of a limit.
    Placement::Members passed;  // Those holders, if it is not one.
    const Chain* chain = nullptr;
    Spill spill;
  };

  Duration wait_left() const { return call_.started() + task_.options.wait - boot_time(); }
  bool in_doubt() const { return std::ranges::any_of(left_, &Entry::in_doubt); }
  // After that, an earlier attempt may have been done, and its receipt be about to go.
  Duration doubt_left() const {
    return in_doubt() ? doubt_since_ + wire::kLongestDoubt - boot_time() : wire::kMaxDuration;
  }
  uint64_t bytes() const {
    uint64_t total = 0;
    for (const Entry& entry : left_) total += size_of(*entry.item);
    return total;
  }
  uint64_t least_size() const {
    uint64_t least = UINT64_MAX;
    for (const Entry& entry : left_) least = std::min(least, size_of(*entry.item));
    return least;
  }

  // A node that is in no cluster has no other to stand by for it. Giving up on it would only send
  // it the same work again, and leave a receipt for each item.
  Duration silence_timeout(const Routes& routes, uint64_t size) const {
    return routes.map.cluster == 0 ? kNever : placement_.silence_timeout(size);
  }

  // Each refusal moves it on to the next node. Only a fault takes it past the holders of a limit.
  std::optional<Target> choose(const Chains& chains, const Limit& limit) {
    const Routes& routes = chains.routes();
    Placement::Members homes =
        limit.share == 0 ? placement_.homes(routes)
                         : placement_.homes_within_limit(routes, task_.queue, limit.holders);
    if (homes.empty()) return std::nullopt;
    const size_t among = limit.share == 0 ? homes.size() : std::min(limit.holders, homes.size());
    std::rotate(homes.begin(), homes.begin() + refusals_ % among, homes.begin() + among);
    const Chooser chooser(chains, chains.from_own_host(), placement_.avoided, {}, boot_time());
    for (const bool wary : {true, false}) {
      for (const uint16_t head : homes) {
        const Chain* const chain = chooser.headed_by(head, wary, call_.random());
        if (chain == nullptr) continue;
        const size_t rank = std::ranges::count_if(std::span(homes).first(among),
                                                  [&](uint16_t other) { return other < head; });
        Target target{head, chain->partition(call_.random()), wary, rank, {}, chain};
        if (std::ranges::count(std::span(homes).first(among), head) == 0)
          target.passed.assign(homes.begin(), homes.begin() + among);
        return target;
      }
    }
    return std::nullopt;
  }

  // Items that no limit ties to its holders spill as placed values do, until one has been refused.
  std::optional<Target> choose_or_spill(const Chains& chains, const Limit& limit) {
    if (limit.share != 0 || refusals_ > 0 || in_doubt()) return choose(chains, limit);
    const uint64_t least = least_size();
    Comparison advice = lookout_.advise(chains, chains.from_own_host(), least);
    std::optional<Target> target = choose(chains, limit);
    if (!target) return target;
    if (!advice.better.empty()) {
      Setbacks setbacks;
      setbacks.prefer(std::move(advice.better));
      const Time now = boot_time();
      const Chain* chain =
          Chooser(chains, chains.from_own_host(), placement_.avoided, setbacks, now)
              .with_room_for(0, call_.random());
      target = {chain->head(),
                chain->partition(call_.random()),
                !placement_.avoided.has(chain->nodes, now),
                0,
                {},
                chain};
    }
    target->spill = advice.bounds;
    target->spill.slower_than = {};
    return target;
  }

  Result<> step(const Chains& chains) {
    const Routes& routes = chains.routes();
    const Limit limit(task_.limit, job_limit_, bytes(), routes);
    const std::optional<Target> target = choose_or_spill(chains, limit);
    if (!target) {
      call_.note({Errc::kUnavailable, "no partition has all of its copies up"});
      return call_.pause();
    }
    const size_t members = routes.map.members.size();
    const size_t sets = chains.are_single() ? members : members * (members - 1) / 2;
    const size_t places =
        std::max({std::min(sets, kFullChains), limit.holders * (limit.share != 0), size_t{1}});
    if (refusals_ % places == 0) last_pass_ = places == 1 || wait_left() <= 0s;
    if (places == 1 && task_.turn == nullptr) longest_wait_ = wire::kMaxDuration;
    // The holders may soon be back, with room.
    if (!target->passed.empty()) longest_wait_ = kFirstTurnOfAWait;
    // Other writers hear that it finds no room, so one with a turn waits only after a refusal.
    const bool last_place =
        (refusals_ + 1) % places == 0 && (task_.turn == nullptr || refusals_ > 0);
    if (last_place) LH_TRY(keep_the_turn());
    const Duration wait =
        last_place ? std::clamp<Duration>(std::min(wait_left(), doubt_left()), 0s, longest_wait_)
                   : 0s;
    last_chance_ = last_place && last_pass_;

    Time began = boot_time();
    wire::Confirm confirm{.queue = task_.queue, .limit = task_.limit};
    Result<> stored;
    if (limit.share != 0 && !in_doubt()) stored = admit(routes, *target, limit, wait, confirm);
    if (limit.small_job != 0 && job_limit_ != 0) return {};
    const bool admitted = stored.ok();
    if (admitted) {
      began = boot_time();
      stored = store(routes, *target, wait, confirm);
    }
    if (!confirm.items.empty() || (admitted && confirm.admission != 0))
      send_confirm(call_, *routes.endpoints[target->head], confirm);
    if (stored.ok()) return {};

    if (stored.error().code == Errc::kFull) {
      failing_since_ = kNever;
      if (stored.error().reason == Reason::kSpilt) return {};
      if (admitted && may_fit_another_shard(stored.error())) return {};
      ++refusals_;
      // The holders of a limit are not avoided for being full, since the next would not be one.
      if (limit.share == 0)
        placement_.avoid(nodes_of(routes, target->partition), kAvoidFull, least_size());
      if (last_place) longest_wait_ = std::min(2 * longest_wait_, wire::kMaxDuration);
      return last_chance_ && wait_left() <= 0s ? stored : Result<>();
    }
    if (stored.error().reason == Reason::kOtherReaders) {
      LH_TRY(announce_readers(call_, task_.queue, ""));
      return call_.pause();
    }
    if (stored.error().code != Errc::kUnavailable || doubt_left() <= 0s) return stored;
    call_.note(stored.error());
    // A save holds writes for a moment. That is no reason to fill a share on another node.
    failing_since_ = std::min(failing_since_, began);
    const bool is_brief = limit.share != 0 && !in_doubt() &&
                          boot_time() - failing_since_ < placement_.silence_timeout(0);
    if (target->sound) avoid_the_silent(routes, target->partition, is_brief);
    return call_.pause();
  }

  // It may wait twice, for the limit and for memory. A count could include an item that is in
  // doubt.
  Result<> keep_the_turn() {
    if (task_.turn == nullptr || wait_left() <= 0s || in_doubt()) return {};
    longest_wait_ = std::min(longest_wait_, kLongestWaitInATurn);
    return task_.turn->keep_through(2 * std::min(wait_left(), longest_wait_), left_.size());
  }

  bool may_fit_another_shard(const Error& refusal) {
    return size_of(*left_.front().item) <= kTinyItem && refusal.reason == Reason::kNoPlace &&
           full_shards_++ < kFullShards;
  }

  // A node that stands in for the holders has only what they have left of the limit.
  uint64_t share_of(const Routes& routes, const Target& target, const Limit& limit) {
    const uint64_t share = limit.share_of(target.rank);
    if (target.passed.empty()) return share;
    const uint64_t used = bytes_headed_by(call_, routes, task_.queue, target.passed);
    return std::min(share, task_.limit - std::min(task_.limit, used));
  }

  Result<> admit(const Routes& routes, const Target& target, const Limit& limit, Duration wait,
                 wire::Confirm& confirm) {
    const Stopwatch::During phase(call_, Stopwatch::Phase::kLimit);
    const uint64_t share = share_of(routes, target, limit);
    confirm.admission = call_.core().next_write_id();
    Call attempt = call_.one_attempt(wait, silence_timeout(routes, 0));
    const Question request(wire::Admit{task_.queue,
                                       confirm.admission,
                                       bytes(),
                                       share,
                                       wait,
                                       !last_chance_,
                                       {},
                                       0,
                                       wait,
                                       {},
                                       limit.small_job});
    const Question undo(confirm);
    const Result<std::string> answer = ask(attempt, *routes.endpoints[target.head], request, &undo);
    LH_TRY(answer);
    const Result<wire::Admitted> admitted = wire::reply_to<wire::Admit>(wire::Status::kOk, *answer);
    LH_TRY(admitted);
    job_limit_ = std::max(job_limit_, admitted->small_job_limit);
    return {};
  }

  // With no sound chain to take a standby, an item that is in doubt goes to its own key again.
  std::string key_for(Entry& entry, const Routes& routes, const Target& target) {
    const Hashing hashing = routes.map.hashing;
    if (entry.in_doubt) {
      const bool stands_by = target.sound && routes.map.cluster != 0 &&
                             target.partition != routes.map.partition_of(hash_key(entry.key));
      return stands_by ? wire::standby_key(entry.key, target.partition, hashing) : entry.key;
    }
    const wire::ItemKey key{task_.queue, entry.item->step.value_or(wire::kNoStep),
                            call_.core().next_write_id(), entry.item->format};
    return key.in(target.partition, hashing);
  }

  // Settles the items that it can, and gives the error of one that it could not.
  Result<> store(const Routes& routes, const Target& target, Duration wait,
                 wire::Confirm& confirm) {
    const PutOptions options{{.keep = true, .ttl = task_.options.ttl}, true, wait};
    std::vector<std::string> keys;
    std::vector<PutItem> puts;
    keys.reserve(left_.size());
    puts.reserve(left_.size());
    for (Entry& entry : left_)
      puts.push_back(
          put_of(*entry.item, keys.emplace_back(key_for(entry, routes, target)), options));
    const uint64_t size = bytes();
    Call attempt = call_.one_attempt(wait, silence_timeout(routes, size));
    if (!in_doubt()) doubt_since_ = attempt.started();
    if (doubt_left() <= 0s)
      return Error{Errc::kUnavailable, "a put met a fault, and no other node has had room for it"};
    std::vector<Attempted> attempts = put_once(
        attempt, puts, !in_doubt(), in_doubt() ? doubt_since_ + wire::kLongestDoubt : kNever,
        !last_chance_, wait == 0s && !last_chance_ ? target.spill : Spill());

    Result<> trouble;
    std::vector<Entry> left;
    for (size_t i = 0; i < left_.size(); ++i) {
      Entry& entry = left_[i];
      const Maybe<Version>& result = attempts[i].result;
      if (result.ok() && *result && !entry.in_doubt)
        confirm.items.push_back({target.partition, **result});
      if (result.ok() && (*result || entry.in_doubt)) continue;
      if (!result.ok() && result.error().code == Errc::kInvalidArgument && !entry.in_doubt &&
          result.error().reason != Reason::kOtherReaders) {
        *entry.result = error_of_put(result.error(), attempts[i].in_doubt);
        continue;
      }
      if (!result.ok() && (trouble.ok() || trouble.error().code == Errc::kFull))
        trouble = result.error();
      if (!result.ok() && result.error().reason == Reason::kSpilt)
        lookout_.on_spilt(*target.chain, keys[i]);
      if (attempts[i].in_doubt && !std::exchange(entry.in_doubt, true))
        entry.key = std::move(keys[i]);
      left.push_back(std::move(entry));
    }
    const Time now = boot_time();
    if (left.size() < left_.size()) {
      call_.progressed(now);
      full_shards_ = 0;
      lookout_.on_progress();
    }
    if (left.empty() && wait == 0s) {
      confirm.took = now - attempt.started();
      placement_.note_put(size);
    }
    left_ = std::move(left);
    return trouble;
  }

  // A head is silent too while it waits for a later copy. If all answer, the fault is between them,
  // and a node that is in a second such chain is the likely cause.
  void avoid_the_silent(const Routes& routes, PartitionId partition, bool only_if_silent) {
    const std::vector<Copy>& chain = routes.partition(partition).chain;
    Call brief = call_.briefly(kPingTime);
    Questions<wire::Ping> pings(brief);
    for (const Copy& copy : chain) pings.add(*routes.endpoints[copy.member], wire::Ping{}, kNever);
    const auto answers = pings.ask();
    const bool all_answer = std::ranges::all_of(answers, &Result<wire::Pong>::ok);
    if (all_answer && only_if_silent) return;
    const Duration time = in_doubt() ? kAvoidSilent : kAvoidBusy;
    if (all_answer) placement_.avoid(nodes_of(routes, partition), time);
    for (size_t i = 0; i < chain.size(); ++i) {
      const NodeId node = routes.map.members[chain[i].member].id;
      if (!answers[i].ok()) placement_.avoid_if_silent(node, answers[i].error());
      if (all_answer && !suspects_.insert(node).second) placement_.avoid({node}, time);
    }
  }

  const Task& task_;
  Call& call_;
  Placement& placement_;
  const std::string prefix_ = wire::queue_prefix(task_.queue);
  Lookout lookout_{call_, prefix_};
  std::vector<Entry> left_;
  uint64_t job_limit_ = 0;  // Once a node has said that it matters.
  Time doubt_since_{0};
  Time failing_since_ = kNever;
  size_t refusals_ = 0;
  size_t full_shards_ = 0;
  bool last_pass_ = false;    // It sees every place as it is at the end of the wait.
  bool last_chance_ = false;  // If this attempt finds no room, the put is refused.
  Duration longest_wait_ = kFirstTurnOfAWait;
  std::set<NodeId> suspects_;
};

// Gives how many of the items the next run may have.
Result<uint64_t> await_places(Turn& turn, const QueueOptions& bounds,
                              std::span<const QueueItem> items, uint64_t longest_run) {
  if (bounds.max_items == 0) return wire::kMaxTake;
  const uint64_t first = size_of(items[0]);
  const Result<uint64_t> places = turn.await(
      {1, bounds.limit == 0 ? 0 : first, items.size() == 1 ? first : std::max(first, longest_run)});
  LH_TRY(places);
  return std::min<uint64_t>(*places, wire::kMaxTake);
}

}  // namespace

// Once a run has failed, the rest would only wait as long again, and fail too.
std::vector<Result<>> put_items(Core& core, std::string_view queue, const QueueOptions& bounds,
                                std::span<const QueueItem> items, const QueuePutOptions& options) {
  Result<> going = check_wait(options.wait);
  Call call(core, going.ok() ? options.wait : 0s);
  Stopwatch watch(call, "queue put", queue, items.size());
  const uint64_t limit = bounds.limit;
  const uint64_t longest = limit == 0 ? kLongestRun : std::min(limit, kLeastShare) / kRunsInAShare;
  std::vector<Result<>> results(items.size());
  size_t next = 0;
  while (next < items.size() && going.ok()) {
    if (results[next] = check_item(items[next], limit); !results[next].ok()) {
      ++next;
      continue;
    }
    Turn turn(call, queue, bounds, options.wait);
    const Result<uint64_t> places = await_places(turn, bounds, items.subspan(next), longest);
    if (!places.ok()) {
      going = places.error();
      break;
    }
    const Run::Task task{
        call, queue, limit, options, bounds.max_items != 0 ? &turn : nullptr, bounds.copies};
    Run run(task);
    uint64_t bytes = 0;
    for (size_t count = 0; next < items.size() && count < *places; ++next) {
      results[next] = check_item(items[next], limit);
      if (!results[next].ok()) continue;
      bytes += size_of(items[next]);
      if (count++ > 0 && bytes > longest) break;
      run.add(items[next], results[next]);
    }
    going = run.run();
  }
  std::fill(results.begin() + static_cast<ptrdiff_t>(next), results.end(), going);
  return results;
}

}  // namespace leasehold::client
