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
  absence.questions.clear();
  for (uint32_t id = any.shard.number(); id < kPartitions; id += store::kShards)
    absence.had_up_to[id / store::kShards] = any.replica.lock(any.context, id).state().last_version;
}

}  // namespace

void note_presence(const Locked& any) {
  Absence& absence = any.extras.counts.absence;
  const Time now = any.shard.now();
  const bool paused = now - std::exchange(absence.seen_at, now) > kShortestPause;
  const bool was_member = std::exchange(absence.is_member, any.fresh() && any.replica.serving());
  if (paused || !was_member || !absence.is_member) {
    come_back(any);
  } else if (now >= absence.doubt_until) {
    absence.questions.clear();
  }
}

bool may_be_consumed(const Locked& at, store::Object object) {
  const Role& role = at.role();
  if (!object.counted() || role.filled_others == 0) return false;
  note_presence(at);
  CountBooks& books = at.extras.counts;
  if (at.shard.now() >= books.absence.doubt_until ||
      object.version() > books.absence.had_up_to[at.id / store::kShards])
    return false;
  Question& question = books.absence.questions[{at.id, object.version()}];
  if (question.number == 0) question.number = ++books.numbers;
  const wire::Notice notice{
      wire::Notice::What::kStillKept, object.key(),   object.version(), role.term,
      at.replica.self().id,           question.number};
  bool waits = false;
  for (const auto& peer : std::span(role.others).first(role.filled_others)) {
    if (peer->retired || std::ranges::count(question.kept_by, peer->member.id) > 0) continue;
    LH_PROBE("counts.asked_after_an_absence");
    tell(at, peer, notice);
    waits = true;
  }
  return waits;
}

void take_kept(const Locked& at, const wire::Notice& answer) {
  auto& questions = at.extras.counts.absence.questions;
  const auto entry = questions.find({at.id, answer.version});
  if (entry == questions.end() || entry->second.number != answer.number) return;
  auto& kept_by = entry->second.kept_by;
  if (std::ranges::count(kept_by, answer.sender) == 0) kept_by.push_back(answer.sender);
}

}  // namespace leasehold::replication
