#include "queue/outbox.h"

#include "base/probe.h"

namespace leasehold::queue {
namespace {

constexpr Duration kResendAfter = 500ms;
constexpr size_t kEntriesForAName = 8;  // A queue's name may take the room of this many.

}  // namespace

Outbox::Letter& Outbox::letter_with_room(NodeId to) {
  std::deque<Letter>& letters = letters_[to];
  if (letters.empty() || letters.back().id != 0 || letters.back().entries >= wire::kMaxTake)
    letters.emplace_back();
  return letters.back();
}

void Outbox::add(NodeId to, std::string_view queue, std::span<const wire::Passed> items, Time now) {
  for (wire::Passed item : items) {
    if (item.lease.claim != 0) LH_PROBE("queue.leases_passed_on");
    Letter& letter = letter_with_room(to);
    std::vector<wire::PassedItems>& queues = letter.handover.queues;
    if (queues.empty() || queues.back().queue != queue) {
      queues.push_back({std::string(queue)});
      letter.entries += kEntriesForAName;
    }
    item.lease.time += now;
    queues.back().items.push_back(item);
    ++letter.entries;
  }
}

void Outbox::add(NodeId to, const wire::Resigned& word, Time now) {
  Letter& letter = letter_with_room(to);
  letter.handover.resigned.emplace_back(word).unsure_for += now;
  ++letter.entries;
}

void Outbox::keep_only(std::span<const Member> up) {
  std::erase_if(letters_, [&](const auto& each) {
    return std::ranges::count(up, each.first, &Member::id) == 0;
  });
}

Message Outbox::message(NodeId to, uint32_t id, const wire::Handover& handover) {
  Message message{.to = to, .traffic = cluster::Traffic::kLive};
  wire::append_request(message.frame, id, handover);
  return message;
}

void Outbox::send_due(NodeId self, uint32_t epoch, Time now, std::vector<Message>& out) {
  for (auto& [to, letters] : letters_) {
    Letter& letter = letters.front();
    if (now < letter.due) continue;
    if (letter.id == 0) letter.id = next_id();
    letter.due = now + kResendAfter;
    wire::Handover handover = letter.handover;
    handover.node = self;
    handover.epoch = epoch;
    for (wire::PassedItems& queue : handover.queues) {
      for (wire::Passed& item : queue.items) item.lease.time -= std::min(item.lease.time, now);
    }
    for (wire::Resigned& word : handover.resigned)
      word.unsure_for -= std::min(word.unsure_for, now);
    out.push_back(message(to, letter.id, handover));
  }
}

void Outbox::on_reply(uint32_t id) {
  const auto answered = std::ranges::find_if(
      letters_, [&](const auto& each) { return each.second.front().id == id; });
  if (answered == letters_.end()) return;
  answered->second.pop_front();
  if (answered->second.empty()) letters_.erase(answered);
}

}  // namespace leasehold::queue
