#include "client/listing/markers.h"

#include "base/error.h"
#include "client/core/questions.h"
#include "client/listing/vacancy.h"

namespace leasehold::client {
namespace {

using wire::Marker;

constexpr int kDrawsOfAMarkersKey = 1024;
constexpr int kRefusalsOfAMarker = 16;
// Only all of them together let a save through, so many would take room for nothing.
constexpr size_t kMostExcuses = 16;

}  // namespace

// The best partition has no repair, and its copies have all just answered.
std::string Markers::choose_key(const Routes& routes, const Marker& marker) {
  const auto has_answered = [&](const Copy& copy) {
    return routes.map.members[copy.member].up && lock_.is_known_to(*routes.endpoints[copy.member]);
  };
  const auto drawbacks_of = [&](PartitionId id) {
    const Partition& partition = routes.partition(id);
    return std::array{routes.head_of(id) == nullptr, silent_heads_.contains(routes.head_of(id)),
                      !std::ranges::all_of(partition.chain, has_answered),
                      !partition.dormant.empty()};
  };
  std::string best;
  std::array least{true, true, true, true};
  for (int draw = 0; draw < kDrawsOfAMarkersKey && std::ranges::count(least, true) > 0; ++draw) {
    std::string key = marker.key(++salt_);
    const std::array drawbacks = drawbacks_of(routes.map.partition_of(hash_key(key)));
    if (!best.empty() && drawbacks >= least) continue;
    best = std::move(key);
    least = drawbacks;
  }
  return best;
}

// A node refuses an attempt that comes after its time, or after the lock has ended. If other work
// has made the prefix whole meanwhile, the node wants a renewal first.
auto Markers::store(Call& call, const Marker& marker) -> Result<Stored> {
  const bool is_own = marker.kind != Marker::Kind::kWhole;
  int refusals = 0;
  for (Duration patience = first_silence_timeout(call);;) {
    const Result<std::shared_ptr<const Routes>> routes = call.core().router.routes(call);
    LH_TRY(routes);
    const std::string key = choose_key(**routes, marker);
    const PartitionId partition = (*routes)->map.partition_of(hash_key(key));
    const PutItem item{key, {}, {.retention = {.keep = true}}};
    Call attempt = call.one_attempt(0s, patience);
    const Attempted put = put_once(attempt, {&item, 1}, /*keys_are_new=*/true)[0];
    const Maybe<Version>& result = put.result;
    if (is_own && (result.ok() || put.in_doubt)) own_keys_.push_back(key);
    if (result.ok()) return Stored{partition, result->value_or(0)};
    const Error& error = result.error();
    if (error.code == Errc::kUnavailable) {
      if (is_own && error.reason == Reason::kBusy) lock_.renew(0s);
      if (!silent_heads_.insert((*routes)->head_of(partition)).second)
        patience = std::min(2 * patience, call.core().options.timeout);
    } else if (error.code != Errc::kFull ||
               (marker.kind != Marker::Kind::kLoad && ++refusals == kRefusalsOfAMarker)) {
      return error;
    }
    call.note(error.code != Errc::kFull
                  ? error
                  : restate(error, "no room for a marker; repeat the removals that have failed"));
    LH_TRY(call.pause());
  }
}

// Only a finished removal frees markers, so those of failed ones must not keep it from beginning.
// One that has an excuse no longer speaks for all of its prefix.
auto Markers::take_over(Call& call) -> Result<std::optional<Stored>> {
  LH_TRY(find(call));
  const std::shared_ptr<const Routes> routes = call.core().router.current();
  const std::vector<Marker> all = wire::markers_in(found_);
  for (const std::string& key : found_) {
    const std::optional<Marker> marker = Marker::in(key);
    const auto excuses_it = [&](const Marker& each) {
      return each.kind == Marker::Kind::kWhole && each.work == marker->work;
    };
    if (!marker || marker->kind != Marker::Kind::kRemoval || std::ranges::any_of(all, excuses_it))
      continue;
    const PartitionId partition = routes->map.partition_of(hash_key(key));
    if (marker->covers(prefix_)) {
      if (!to_be_covered_.contains(partition)) return std::optional(Stored{partition});
    } else if (marker->is_within(prefix_) && marker->size == marker->start.size()) {
      in_the_way_ = marker->start;
    }
  }
  return std::optional<Stored>();
}

Result<> Markers::put(Call& call) {
  if (own_) return {};
  const bool is_load = lock_.use() == PrefixLock::Use::kLoad;
  const Marker marker =
      Marker::of(is_load ? Marker::Kind::kLoad : Marker::Kind::kRemoval, prefix_, lock_.id());
  while (!own_) {
    const Result<Stored> stored = store(call, marker);
    if (stored.ok()) {
      own_ = *stored;
      break;
    }
    if (stored.error().code != Errc::kFull) return stored.error();
    Call search(call.core());  // Its progress must not prolong the wait for room.
    const Result<std::optional<Stored>> taken = take_over(search);
    LH_TRY(taken);
    own_ = *taken;
    if (!own_ && in_the_way_) return stored.error();
  }
  call.progressed(boot_time());
  return {};
}

void Markers::expect_tombstone(PartitionId partition, Term term) {
  to_be_covered_.insert(partition);
  if (own_ && own_->partition == partition && own_->version <= first_version(term)) own_.reset();
}

// Every head must answer. The others may have what a merge has yet to bring.
Result<> Markers::find(Call& call) {
  std::set<std::string> found;
  std::set<const Endpoint*> answered;
  for (Duration patience = first_silence_timeout(call);;
       patience = std::min(2 * patience, call.core().options.timeout)) {
    const Result<std::shared_ptr<const Routes>> routes = call.core().router.routes(call);
    LH_TRY(routes);
    std::set<const Endpoint*> heads;
    for (PartitionId id = 0; id < kPartitions; ++id) heads.insert((*routes)->head_of(id));
    heads.erase(nullptr);
    std::vector<const Endpoint*> asked;
    Questions<wire::FindMarkers> questions(call);
    for (size_t member = 0; member < (*routes)->endpoints.size(); ++member) {
      Endpoint& node = *(*routes)->endpoints[member];
      const bool may_help = (*routes)->map.members[member].up && !node.suspect(boot_time());
      if (answered.contains(&node) || !(heads.contains(&node) || may_help)) continue;
      questions.add(node, wire::FindMarkers{prefix_}, patience);
      asked.push_back(&node);
    }
    auto node = asked.begin();
    for (const auto& answer : questions.ask()) {
      const Endpoint* from = *node++;
      if (answer.ok()) {
        found.insert(answer->begin(), answer->end());
        answered.insert(from);
      } else {
        if (answer.error().code != Errc::kUnavailable) return answer.error();
        call.note(answer.error());
      }
    }
    if (std::ranges::includes(answered, heads)) break;
    LH_TRY(call.pause());
  }
  for (const std::string& key : own_keys_) found.erase(key);
  found_.assign(found.begin(), found.end());
  call.progressed(boot_time());
  return {};
}

std::vector<std::string_view> Markers::obsolete() const {
  const std::vector<Marker> all = wire::markers_in(found_);
  std::vector<std::string_view> keys;
  for (const std::string& key : found_) {
    const std::optional<Marker> marker = Marker::in(key);
    const auto needs_it = [&](const Marker& work) {
      return !work.is_within(prefix_) && marker->excuses(work, prefix_);
    };
    if (marker && marker->is_within(prefix_) && std::ranges::none_of(all, needs_it))
      keys.push_back(key);
  }
  return keys;
}

std::set<uint64_t> Markers::to_excuse() const {
  std::set<uint64_t> removals;
  for (const Marker& marker : wire::unfinished_work(wire::markers_in(found_), prefix_)) {
    if (marker.kind == Marker::Kind::kRemoval && !marker.is_within(prefix_))
      removals.insert(marker.work);
  }
  return removals;
}

// With no room for an excuse, saves are refused until the wider removal is repeated.
Result<> Markers::settle(Call& call) {
  std::set<uint64_t> removals = to_excuse();
  if (removals.size() > kMostExcuses) removals.clear();
  for (const uint64_t removal : removals) {
    const Result<Stored> stored = store(call, Marker::of(Marker::Kind::kWhole, prefix_, removal));
    if (!stored.ok() && stored.error().code != Errc::kFull) return stored.error();
    call.progressed(boot_time());
    if (!stored.ok()) break;
  }
  std::vector<std::string_view> removes;
  for (const std::string_view key : obsolete()) removes.push_back(key);
  for (const std::string& key : own_keys_) removes.emplace_back(key);
  if (removes.empty()) return {};
  own_.reset();
  for (const Result<bool>& removed : lock_.remove(removes)) LH_TRY(removed);
  return {};
}

}  // namespace leasehold::client
