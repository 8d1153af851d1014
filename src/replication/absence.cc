#include "replication/absence.h"

#include "base/probe.h"
#include "replication/messages.h"

namespace leasehold::replication {
namespace {

constexpr Duration kShortestPause = 100ms;
constexpr Duration kDoubtFor = 1500ms;  // News is told again several times in so long.

void come_back(const Locked& any) {
  Absence& absence = any.extras.counts.absence;
  absence.doubt_until = any.shard.now() + kDoubtFor;
  while (!absence.questions.empty()) absence.questions.turn();
  for (uint32_t id = any.shard.number(); id < kPartitions; id += store::kShards)
    absence.had_up_to[id / store::kShards] = any.replica.lock(any.context, id).state().last_version;
}

using Peers = absl::InlinedVector<std::shared_ptr<Peer>, 2>;

// A copy that was filled from a revived one knows no more than that does. Earlier releases logged
// no last reads, so no old copy could tell of one.
bool may_have_been_outlived(const Locked& at, Version version) {
  return (version <= at.partition.inherited && !at.partition.vouched_for) ||
         (version < first_version(at.role().layered_in) &&
          !at.replica.store().follows_an_upgrade());
}

Peers witnesses_of(const Locked& at, Version version) {
  const Role& role = at.role();
  Peers peers;
  if (may_have_been_outlived(at, version))
    peers.assign(role.past_servers.begin(), role.past_servers.end());
  note_presence(at);
  const Absence& absence = at.extras.counts.absence;
  if (at.shard.now() < absence.doubt_until &&
      version <= absence.had_up_to[at.id / store::kShards]) {
    std::ranges::copy_if(std::span(role.others).first(role.filled_others),
                         std::back_inserter(peers),
                         [](const auto& peer) { return !peer->retired; });
  }
  return peers;
}

}  // namespace

void note_presence(const Locked& any) {
  Absence& absence = any.extras.counts.absence;
  const Time now = any.shard.now();
  const bool paused = now - std::exchange(absence.seen_at, now) > kShortestPause;
  const bool was_member = std::exchange(absence.is_member, any.fresh() && any.replica.serving());
  if (paused || !was_member || !absence.is_member) come_back(any);
}

// A node may miss the maps that list it as down.
void note_time_down(Partition& partition, const Role& was, Version newest, Time now) {
  const Role& role = partition.role;
  if (was.up_since && was.up_since != role.up_since) {
    partition.inherited = newest;
    partition.vouched_for = false;
    partition.catches_up_by = kNever;
  }
  if (role.up_since) partition.catches_up_by = std::min(partition.catches_up_by, now + kDoubtFor);
  const bool was_whole = was.reads() && was.enough_copies && !was.may_fall_back;
  partition.vouched_for |= role.joining() || (was_whole && now >= partition.catches_up_by);
}

Verdict doubt_about(const Locked& at, store::Object object) {
  if (!object.counted() || at.replica.alone()) return std::nullopt;
  const Peers witnesses = witnesses_of(at, object.version());
  if (witnesses.empty()) return std::nullopt;
  CountBooks& books = at.extras.counts;
  Question& question = books.absence.questions.update({at.id, object.version()});
  if (question.number == 0) question.number = ++books.numbers;
  const wire::Notice notice{
      wire::Notice::What::kStillKept, object.key(),   object.version(), at.role().term,
      at.replica.self().id,           question.number};
  Verdict refusal;
  for (const auto& peer : witnesses) {
    if (std::ranges::count(question.kept_by, peer->member.id) > 0) continue;
    LH_PROBE("counts.asked_after_an_absence");
    tell(at, peer, notice);
    refusal = peer->retired ? Status::kUnknown : refusal.value_or(Status::kBusy);
  }
  return refusal;
}

void take_kept(const Locked& at, const wire::Notice& answer) {
  Question* const question = at.extras.counts.absence.questions.find({at.id, answer.version});
  if (question == nullptr || question->number != answer.number) return;
  auto& kept_by = question->kept_by;
  if (std::ranges::count(kept_by, answer.sender) == 0) kept_by.push_back(answer.sender);
}

}  // namespace leasehold::replication
