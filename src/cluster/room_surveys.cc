#include "cluster/room_surveys.h"

#include "replication/admission.h"

namespace leasehold::cluster {
namespace {

constexpr size_t kMostQuestions = 1024;

}  // namespace

// A put that would wait has not been refused, and so is not told kFull.
void deny_room(const store::Store& store, const wire::Reserve& question, const Waiter& waiter) {
  if (question.wait > 0s) return waiter.reply(wire::Status::kAbsent);
  waiter.reply(wire::Status::kFull, 0, replication::why_full(store, question.size));
}

auto RoomSurveys::find(uint64_t id) -> std::list<Question>::iterator {
  return std::ranges::find(questions_, id, [](const Question& each) { return each.request.id; });
}

bool RoomSurveys::ask(const wire::Reserve& question, Waiter waiter) {
  const Lock lock(mutex_);
  auto known = find(question.id);
  if (known == questions_.end()) {
    if (questions_.size() >= kMostQuestions) {
      waiter.reply(wire::Status::kBusy, 0, "too many large puts are asking for room");
      return false;
    }
    known = questions_.emplace(known);
  }
  *known = {.request = question,
            .waiter = std::move(waiter),
            .asked_at = clock_.now(),
            .fits = known->request.size == question.size ? known->fits : std::nullopt};
  answer_if_known(*known);
  return known->fits.value_or(true);
}

void RoomSurveys::answer_if_known(Question& question) {
  if (!question.fits || std::exchange(question.answered, true)) return;
  if (*question.fits) return question.waiter.reply(wire::Status::kOk);
  deny_room(store_, question.request, question.waiter);
}

bool RoomSurveys::end(uint64_t id, uint64_t size) {
  const Lock lock(mutex_);
  const auto question = find(id);
  if (question == questions_.end()) return false;
  if (!question->answered)
    question->waiter.reply(wire::Status::kBusy, 0, "the question was cancelled");
  const bool fits = question->fits.value_or(false) && question->request.size == size;
  questions_.erase(question);
  return fits;
}

std::optional<wire::Reserve> RoomSurveys::next() {
  const Lock lock(mutex_);
  if (questions_.empty()) return std::nullopt;
  const Time now = clock_.now();
  std::erase_if(questions_, [&](const Question& each) {
    return each.waiter.outlet->closed() || (each.answered && now - each.asked_at >= hold_);
  });
  std::optional<wire::Reserve> first;
  for (Question& each : questions_) {
    if (!first && !each.fits) first = each.request;
    if (each.answered || now - each.asked_at < kProgressInterval) continue;
    each.waiter.reply(wire::Status::kMakingRoom, 0, "the room is being surveyed");
    each.answered = true;
    each.asked_at = now;
  }
  return first;
}

std::optional<uint64_t> RoomSurveys::step(uint64_t victims) {
  const std::optional<wire::Reserve> request = next();
  if (!request || request->id != surveyed_.id || request->size != surveyed_.size) effort_ = {};
  if (!request) return std::nullopt;
  surveyed_ = *request;
  effort_.victims = victims;
  const bool fits = store_.check_pieces(store::footprint(request->size), effort_);
  if (effort_.holes) return std::nullopt;
  effort_ = {};
  const Lock lock(mutex_);
  const auto question = find(request->id);
  if (question == questions_.end() || question->request.size != request->size) return std::nullopt;
  question->fits = fits;
  answer_if_known(*question);
  return fits ? std::nullopt : std::optional(request->id);
}

}  // namespace leasehold::cluster
