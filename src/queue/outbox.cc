#include "queue/outbox.h"

#include "base/probe.h"

namespace leasehold::queue {
namespace {

// A letter is lost if a link breaks, or its node is not yet a peer. Takes may be waiting behind it.
constexpr Duration kFirstResend = 40ms;
constexpr Duration kLongestResend = 500ms;
// Only a stuck write makes a failover, so takes go on while a copy is out of reach.
constexpr Duration kReplyWaits = 400ms;
constexpr size_t kEntriesForAName = 8;  // A queue's name may take the room of this many.

}  // namespace

void Outbox::Reply::send() {
  std::exchange(waiter, {}).reply(wire::Status::kOk, 0, std::exchange(body, {}));
}

void Outbox::Letter::close() {
  for (const std::shared_ptr<Reply>& reply : replies) {
    if (--reply->awaited == 0) reply->send();
  }
}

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
  for (auto entry = letters_.begin(); entry != letters_.end();) {
    if (std::ranges::count(up, entry->first, &Member::id) > 0) {
      ++entry;
      continue;
    }
    for (Letter& letter : entry->second) letter.close();
    entry = letters_.erase(entry);
  }
}

void Outbox::reply_after(std::span<const NodeId> nodes, cluster::Waiter waiter, std::string body,
                         Time now) {
  const auto reply =
      std::make_shared<Reply>(Reply{std::move(waiter), std::move(body), now + kReplyWaits});
  for (const NodeId node : nodes) {
    const auto letters = letters_.find(node);
    if (letters == letters_.end()) continue;
    letters->second.back().replies.push_back(reply);
    ++reply->awaited;
  }
  reply->awaited > 0 ? replies_.push_back(reply) : reply->send();
}

Message Outbox::message(NodeId to, uint32_t id, const wire::Handover& handover) {
  Message message{.to = to, .traffic = cluster::Traffic::kLive};
  wire::append_request(message.frame, id, handover);
  return message;
}

void Outbox::send_due(const Member& self, uint32_t epoch, Time now, std::vector<Message>& out) {
  for (; !replies_.empty() && (replies_.front()->awaited == 0 || now >= replies_.front()->deadline);
       replies_.pop_front())
    replies_.front()->send();
  for (auto& [to, letters] : letters_) {
    Letter& letter = letters.front();
    if (now < letter.due) continue;
    if (letter.id == 0) {
      letter.id = next_id();
      letter.handover.number = sent_;
    }
    letter.patience = std::clamp(2 * letter.patience, kFirstResend, kLongestResend);
    letter.due = now + letter.patience;
    wire::Handover handover = letter.handover;
    handover.node = self.id;
    handover.incarnation = self.incarnation;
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
  answered->second.front().close();
  answered->second.pop_front();
  if (answered->second.empty()) letters_.erase(answered);
}

}  // namespace leasehold::queue
