#include "queue/outbox.h"

#include "base/probe.h"

namespace leasehold::queue {
namespace {

// A letter is lost if a link breaks, or its node is not yet a peer. Takes may be waiting behind it.
constexpr Duration kFirstResend = 40ms;
constexpr Duration kLongestResend = 500ms;
// A taker gives a node a little over 1 s.
constexpr Duration kLateAfter = 900ms;
constexpr size_t kEntriesForAName = 8;  // A queue's name may take the room of this many.

}  // namespace

Outbox::Letter& Outbox::letter_with_room(NodeId to, bool for_a_word) {
  std::deque<Letter>& letters = letters_[to];
  if (letters.empty() || letters.back().id != 0 || letters.back().entries >= wire::kMaxTake ||
      (for_a_word && !letters.back().handover.queues.empty()))
    letters.emplace_back();
  return letters.back();
}

void Outbox::add(NodeId to, std::string_view queue, std::span<const wire::Passed> items, Time now,
                 uint64_t limit) {
  for (wire::Passed item : items) {
    if (item.lease.claim != 0) LH_PROBE("queue.leases_passed_on");
    Letter& letter = letter_with_room(to);
    std::vector<wire::PassedItems>& queues = letter.handover.queues;
    if (queues.empty() || queues.back().queue != queue) {
      queues.push_back({std::string(queue)});
      letter.entries += kEntriesForAName;
    }
    if (limit != 0) queues.back().limit = limit;
    item.lease.time += now;
    queues.back().items.push_back(item);
    ++letter.entries;
  }
}

void Outbox::add(NodeId to, const wire::Resigned& word, Time now) {
  Letter& letter = letter_with_room(to, true);
  letter.handover.resigned.emplace_back(word).unsure_for += now;
  letter.entries += 1 + word.forgotten.named.size();
}

void Outbox::add(NodeId to, const wire::Briefed& word) {
  Letter& letter = letter_with_room(to, true);
  letter.handover.briefed.push_back(word);
  ++letter.entries;
}

void Outbox::ask(NodeId to, PartitionId partition) {
  Letter& letter = letter_with_room(to);
  letter.handover.asked.push_back(partition);
  ++letter.entries;
}

void Outbox::keep_only(std::span<const Member> up) {
  for (auto entry = letters_.begin(); entry != letters_.end();) {
    if (std::ranges::count(up, entry->first, &Member::id) > 0) {
      ++entry;
      continue;
    }
    for (const Letter& letter : entry->second) {
      for (const std::shared_ptr<Held>& held : letter.held) settle(*held, settled_.unheard);
    }
    entry = letters_.erase(entry);
  }
}

void Outbox::settle(Held& held, std::vector<Handout>& as) {
  if (held.handout) as.push_back(std::move(*held.handout));
  held.handout.reset();
}

void Outbox::hold_back(Handout handout, Time now) {
  const auto held = std::make_shared<Held>(Held{std::move(handout), now});
  for (const NodeId node : held->handout->copies) {
    const auto letters = letters_.find(node);
    if (letters == letters_.end()) continue;
    letters->second.back().held.push_back(held);
    ++held->awaited;
  }
  held->awaited > 0 ? held_.push_back(held) : settle(*held, settled_.heard);
}

void Outbox::give_up_if(absl::FunctionRef<bool(const Handout&)> test) {
  for (const std::shared_ptr<Held>& held : held_) {
    if (held->handout && test(*held->handout)) settle(*held, settled_.unheard);
  }
}

Outbox::Settled Outbox::take_settled(Time now) {
  for (; !held_.empty() && (!held_.front()->handout || now - held_.front()->since >= kLateAfter);
       held_.pop_front())
    settle(*held_.front(), settled_.unheard);
  return std::exchange(settled_, {});
}

std::vector<std::pair<NodeId, Duration>> Outbox::awaited(Time now) const {
  std::vector<std::pair<NodeId, Duration>> nodes;
  for (const auto& [to, letters] : letters_) {
    const auto first =
        std::ranges::find_if(letters, [](const Letter& each) { return !each.held.empty(); });
    if (first != letters.end()) nodes.emplace_back(to, now - first->held[0]->since);
  }
  return nodes;
}

std::vector<NodeId> Outbox::late(Time now) const {
  std::vector<NodeId> nodes;
  for (const auto& [node, waited] : awaited(now)) {
    if (waited >= kLateAfter) nodes.push_back(node);
  }
  return nodes;
}

Message Outbox::message(NodeId to, uint32_t id, const wire::Handover& handover) {
  Message message{.to = to, .traffic = cluster::Traffic::kUrgent};
  wire::append_request(message.frame, id, handover);
  return message;
}

void Outbox::send_due(const wire::Handover& heading, Time now, std::vector<Message>& out) {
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
    handover.node = heading.node;
    handover.incarnation = heading.incarnation;
    handover.epoch = heading.epoch;
    for (wire::PassedItems& queue : handover.queues) {
      for (wire::Passed& item : queue.items) item.lease.time -= std::min(item.lease.time, now);
    }
    for (wire::Resigned& word : handover.resigned)
      word.unsure_for -= std::min(word.unsure_for, now);
    out.push_back(message(to, letter.id, handover));
  }
}

void Outbox::on_reply(uint32_t id, bool refused) {
  const auto answered = std::ranges::find_if(
      letters_, [&](const auto& each) { return each.second.front().id == id; });
  if (answered == letters_.end()) return;
  for (const std::shared_ptr<Held>& held : answered->second.front().held) {
    if (refused) settle(*held, settled_.unheard);
    if (--held->awaited == 0) settle(*held, settled_.heard);
  }
  answered->second.pop_front();
  if (answered->second.empty()) letters_.erase(answered);
}

}  // namespace leasehold::queue
