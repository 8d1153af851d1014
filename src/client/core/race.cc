#include "client/core/race.h"

#include "base/probe.h"

namespace leasehold::client {
namespace {

// It is kNever if the node owes nothing.
Time first_late_at(const Driver& driver, const Endpoint& node, Duration patience) {
  Time first = kNever;
  for (const Flow* flow : driver.flows()) {
    if (flow->endpoint == &node) first = std::min(first, late_at(*flow, patience));
  }
  return first;
}

}  // namespace

void Race::add(Endpoint& node, size_t item, Duration silence_timeout) {
  first_.add(node, entries_.size(), silence_timeout);
  entries_.push_back({item, &node, &node, silence_timeout});
  ++open_;
}

void Race::run() {
  if (entries_.empty()) return;
  lesson_ = Lesson::kPrompt;
  {
    Driver driver(call_);
    first_.begin(driver);
    const Time began = driver.looked_at();
    const Duration patience = call_.core().hedging.after(began);
    driver.run(began + patience);
    if (open_ > 0) pursue(driver, patience);
    teach(patience, began, driver.looked_at());
  }
  first_.end();
  for (Round& round : later_) round.end();
  later_.clear();
  later_tries_.clear();
  entries_.clear();
  open_ = 0;
}

void Race::pursue(Driver& driver, Duration patience) {
  while (!is_over()) {
    const Time next = try_others(driver, patience);
    driver.run([this] { return is_over() || next_is_due_; }, next);
  }
  if (call_.core().inherited()) return;
  for (Flow* flow : driver.flows()) {
    if (flow->stream->connection.open() && flow->stream->connection.has_turn_free())
      contest_.on_overtaken(*flow->stream);
  }
  driver.pass_over_rest();
}

void Race::teach(Duration patience, Time began, Time ended) const {
  if (lesson_ > Lesson::kLate || (lesson_ == Lesson::kPrompt && !later_.empty())) return;
  Hedging& hedging = call_.core().hedging;
  hedging.note_wait(patience, ended - began, ended);
  lesson_ == Lesson::kLate ? hedging.note_second_try(patience, ended) : hedging.note_prompt_round();
}

bool Race::is_over() {
  first_.report_failures();
  for (Round& round : later_) round.report_failures();
  return open_ == 0;
}

Time Race::try_others(Driver& driver, Duration patience) {
  const Time now = boot_time();
  Round& round = later_.emplace_back(call_, static_cast<Conversation&>(*this));
  Time next = kNever;
  next_is_due_ = false;
  for (Entry& entry : entries_) {
    if (!entry.is_open || entry.last == nullptr) continue;
    const Time due = entry.awaited > 0 ? first_late_at(driver, *entry.last, patience) : kNever;
    if (due != kNever && due > driver.looked_at()) {
      next = std::min(next, due);
      continue;
    }
    const bool was_prompt = due != kNever && !entry.last->on_trial();
    entry.last = now < call_.deadline() ? contest_.next_node(entry.item) : nullptr;
    if (entry.last == nullptr) {
      if (entry.awaited == 0) close(entry);
      continue;
    }
    if (was_prompt) lesson_ = std::max(lesson_, Lesson::kLate);
    ++entry.awaited;
    round.add(*entry.last, entries_.size() + later_tries_.size(), entry.silence_timeout);
    later_tries_.push_back(&entry - entries_.data());
    next = std::min(next, now + patience);
  }
  round.exchanges() > 0 ? round.begin(driver, true) : later_.pop_back();
  return next;
}

void Race::close(Entry& entry) {
  entry.is_open = false;
  --open_;
}

void Race::note_no_answer(Entry& entry) {
  if (--entry.awaited > 0) return;
  entry.last == nullptr ? close(entry) : void(next_is_due_ = true);
}

void Race::drop(const Reply& reply) {
  if (effect() != rpc::Effect::kLease || reply.status != wire::Status::kOk) return;
  wire::Release release;
  wire::Decoder{reply.body}(release.token);
  call_.core().release(reply.endpoint, {&release, 1});
}

bool Race::emit(size_t number, uint32_t id, Stream& stream) {
  if (is_first(number)) return contest_.emit(entries_[number].item, id, stream);
  contest_.emit_again(entry_of(number).item, id, stream);
  return true;
}

void Race::on_reply(size_t number, const Reply& reply) {
  Entry& entry = entry_of(number);
  if (!entry.is_open) return drop(reply);
  if (is_first(number)) {
    close(entry);
    return contest_.on_reply(entry.item, reply);
  }
  if (!contest_.accept(entry.item, reply)) return note_no_answer(entry);
  LH_PROBE("client.overtaken");
  entry.first->note_slow(reply.now);
  close(entry);
}

void Race::on_failure(size_t number, const Error& error, bool sent) {
  Entry& entry = entry_of(number);
  if (!entry.is_open) return;
  if (!is_first(number)) return note_no_answer(entry);
  lesson_ = Lesson::kFailed;
  error.code == Errc::kUnavailable ? note_no_answer(entry) : close(entry);
  contest_.on_failure(entry.item, error, sent);
}

}  // namespace leasehold::client
