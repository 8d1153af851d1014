#include "queue/succession.h"

#include "control/planner/planner.h"
#include "control/timing.h"

namespace leasehold::queue {
namespace {

// The members that are up, and have or lately had a copy of the partition.
std::vector<Heads::Head> holders_of(const PartitionMap& map, PartitionId partition) {
  std::vector<Heads::Head> holders;
  const auto add = [&](const auto& copies) {
    for (const auto& copy : copies) {
      const Member& member = map.members[copy.member];
      if (member.up) holders.push_back({member.id, member.incarnation, 0, true});
    }
  };
  const Partition& its = map.partitions[partition];
  add(its.chain);
  add(its.fallback.old_copies);
  for (const Layer& layer : its.dormant) add(layer);
  return holders;
}

}  // namespace

void Succession::adopt(const PartitionMap& map, Duration own_lease_time, Time now) {
  for (auto& [partition, closed] : closed_) {
    const Time unsure = unsure_until(partition);
    // A merge waits for its holders to return, and one may have counts of deliveries to tell.
    const bool merging = closed.merging = map.partitions[partition].fallback.merging != 0;
    const auto is_down = [&](const Heads::Head& each) {
      return merging ? !map.find(each.node) : !each.up_in(map);
    };
    // Only its word would have said which leases it had renewed.
    if (std::erase_if(closed.awaited, is_down) > 0 && closed.planned)
      note_unpassed(partition, unsure);
    if (!control::is_large_enough_to_leave_one_out(map)) closed.epoch = 0;
  }
  earlier_leases_end_ = leases_end(now);
  longest_lease_ = own_lease_time;
  members_.clear();
  for (const Member& member : map.members) {
    longest_lease_ = std::max(longest_lease_, member.lease_time);
    if (!control::is_candidate(member)) members_.push_back(member.id);
  }
  std::ranges::sort(members_);
}

std::vector<NodeId> Succession::gain(const PartitionMap& map, const Heads::Change& change,
                                     Time leases_end, bool briefed) {
  if (!briefed && !change.planned) note_unpassed(change.partition, leases_end);
  std::vector<Heads::Head> awaited;
  if (!change.was.up || change.now.term > change.was.term + 1)
    awaited = holders_of(map, change.partition);
  awaited.push_back(change.was);
  std::erase_if(awaited, [&](const Heads::Head& each) {
    return each.node == change.now.node || !each.up_in(map);
  });
  std::vector<NodeId> to_ask;
  to_ask.reserve(awaited.size());
  for (const Heads::Head& each : awaited) to_ask.push_back(each.node);
  // One that is up may go by an older map until its membership lapses.
  closed_[change.partition] = {std::move(awaited),
                               change.planned,
                               change.was.term,
                               leases_end + control::kSponsoredFenceWait,
                               control::is_large_enough_to_leave_one_out(map) ? map.epoch : 0,
                               map.partitions[change.partition].fallback.merging != 0};
  return to_ask;
}

// Otherwise every node would write to every new head, and keep a link to each.
bool Succession::is_due(const wire::Resigned& word, const Heads::Head& was) {
  const bool due =
      asked_[word.partition] || was.self || word.unsure_for > 0s || !word.forgotten.empty();
  withheld_[word.partition] = !due;
  return due;
}

bool Succession::note_asked(PartitionId partition) {
  if (partition >= asked_.size() || asked_[partition]) return false;
  asked_[partition] = true;
  return withheld_[partition];
}

void Succession::lose(PartitionId partition) {
  note_unpassed(partition, unsure_until(partition));
  closed_.erase(partition);
}

void Succession::note_unpassed(PartitionId partition, Time lease_end) {
  unsure_until_[partition] = std::max(unsure_until_[partition], lease_end);
}

void Succession::expect(PartitionId partition, Time lease_end) {
  note_unpassed(partition, lease_end);
  closed_.try_emplace(partition);
}

void Succession::hear(NodeId from, const wire::Resigned& word, Time now) {
  if (word.partition >= kAllPartitions) return;
  Term& term = words_[{word.partition, from}];
  term = std::max(term, word.term);
  if (word.known_from != UINT64_MAX && word.term >= known_from_[word.partition].first)
    known_from_[word.partition] = {word.term, word.known_from};
  Time& until = unsure_until_[word.partition];
  if (word.unsure_for > 0s)
    until = std::max(until, now + std::min<Duration>(word.unsure_for, wire::kMaxDuration));
}

Version Succession::known_from(PartitionId partition, Term since) const {
  const auto word = known_from_.find(partition);
  return word != known_from_.end() && word->second.first == since ? word->second.second
                                                                  : first_version(since);
}

Time Succession::unsure_until(PartitionId partition) const {
  const auto closed = closed_.find(partition);
  if (closed == closed_.end() || !lacks_a_word(partition, closed->second))
    return unsure_until_[partition];
  return std::max(unsure_until_[partition], closed->second.until);
}

bool Succession::lacks_a_word(PartitionId partition, const Closed& closed) const {
  return std::ranges::any_of(closed.awaited, [&](const Heads::Head& each) {
    const auto word = words_.find({partition, each.node});
    return word == words_.end() || word->second <= closed.after;
  });
}

bool Succession::needs_witness() const {
  return std::ranges::any_of(closed_,
                             [&](const auto& each) { return each.second.epoch > witnessed_; });
}

std::vector<PartitionId> Succession::open(Time now) {
  std::vector<PartitionId> opened;
  for (auto& [partition, closed] : closed_) {
    if (closed.merging) closed.until = std::max(closed.until, leases_end(now));
    if (closed.epoch <= witnessed_ && now >= unsure_until(partition)) opened.push_back(partition);
  }
  for (const PartitionId partition : opened) closed_.erase(partition);
  return opened;
}

}  // namespace leasehold::queue
