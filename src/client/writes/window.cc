#include "client/writes/window.h"

#include "base/prefetch.h"
#include "client/core/questions.h"
#include "client/writes/recall.h"
#include "wire/queue_messages.h"

namespace leasehold::client {
namespace {

using wire::Status;

constexpr Duration kTakenPastDeadline = 1min;  // Nodes shed a write far sooner.
// However long its call may take, a write that is on its way for longer is shed, and sent again.
constexpr Duration kLongestFlight = wire::kLongestDoubt / 2;

}  // namespace

void WriteWindow::run(const Writer& writer) {
  for (size_t i = 0; i < keys_.size(); ++i) {
    writes_[i].id = writer.new_id ? writer.new_id() : call_.core().next_write_id();
    writes_[i].hash = hash_key(keys_[i]);
    if (const Result<> valid = check(i); !valid.ok()) settle(i, valid.error());
  }
  Result<> going;
  while (left_ > 0 && going.ok()) {
    if (writer.may_send) going = writer.may_send();
    if (!going.ok()) break;
    const Result<std::shared_ptr<const Routes>> routes = call_.core().router.routes(call_);
    if (routes.ok() && writer.may_begin) end_those_that_may_not_begin(**routes, writer);
    if (routes.ok()) attempt(**routes);
    going = !routes.ok()                  ? Result<>(routes.error())
            : attempt_.stuck && left_ > 0 ? call_.pause()
                                          : Result<>();
    if (!going.ok() && give_up_unanswered(routes.ok() ? routes->get() : nullptr, going.error()))
      going = {};
  }
  if (!going.ok() && call_.is_one_attempt() && going.error().code == Errc::kUnavailable)
    going = Error{Errc::kUnavailable, going.error().message, Reason::kNeverSent};
  for (size_t i = 0; i < keys_.size() && left_ > 0; ++i) {
    if (!writes_[i].done) settle(i, going.error());
  }
}

void WriteWindow::end_those_that_may_not_begin(const Routes& routes, const Writer& writer) {
  for (size_t i = 0; i < keys_.size(); ++i) {
    if (writes_[i].done || writes_[i].floors.in_doubt()) continue;
    const Result<> may = writer.may_begin(routes, routes.map.partition_of(writes_[i].hash));
    if (!may.ok()) settle(i, may.error());
  }
}

void WriteWindow::attempt(const Routes& routes) {
  attempt_ = {.tick = wire::tick_of(routes.map)};
  fence_abandoned(routes);
  for (const Write& write : writes_)
    prefetch_to_read(&routes.way(routes.map.partition_of(write.hash)));
  send(routes);
  if (!attempt_.too_old.empty()) ask_second_copies(routes);
}

void WriteWindow::send(const Routes& routes) {
  Round round(call_, *this);
  for (size_t i = 0; i < keys_.size() && !attempt_.cut_short; ++i) {
    if (is_due(i)) route(routes, i, round);
  }
  round.run();
}

void WriteWindow::route(const Routes& routes, size_t i, Round& round) {
  Write& write = writes_[i];
  const PartitionId partition = routes.map.partition_of(write.hash);
  Endpoint* head = routes.head_of(partition);
  settle_if_given_up(routes, i);
  if (write.done) return;
  if (head == nullptr) {
    return on_failure(i, {Errc::kUnavailable, "the node that heads the key's partition is down"},
                      false);
  }
  write.floors.enter(routes.way(partition).term);
  round.add(*head, i);
}

// It rests on one reading of the clock. A pause before that shows here, and one after it at the
// node.
uint64_t WriteWindow::deadline_on(const Stream& stream) const {
  const Time now = stream.queued_at;
  return stream.deadline_in_ticks(std::min(call_.deadline(), now + kLongestFlight), now,
                                  attempt_.tick);
}

void WriteWindow::on_reply(size_t i, const Reply& reply) {
  Write& write = writes_[i];
  wire::Outcome outcome;
  if (!wire::decode(reply.body, outcome)) return on_failure(i, reply.error(), true);
  reply.stream.note_ticks(outcome.ticks, reply.now);
  write.unanswered = false;
  const bool stored = reply.status == Status::kOk;
  if (!stored && reply.status != Status::kAbsent && reply.status != Status::kExists)
    return on_setback(i, reply, outcome);
  call_.progressed(reply.now);
  settle(i, stored ? std::optional(outcome.version) : std::nullopt);
}

void WriteWindow::settle(size_t i, Maybe<Version> result) {
  results_[i] = std::move(result);
  writes_[i].done = true;
  --left_;
}

Attempted WriteWindow::take_attempt(size_t i) {
  const bool doubt = in_doubt(i);
  return {std::move(results_[i]), doubt, writes_[i].sent()};
}

void WriteWindow::on_setback(size_t i, const Reply& reply, const wire::Outcome& outcome) {
  Write& write = writes_[i];
  switch (reply.status) {
    case Status::kFull:
    case Status::kCopyFull:
      write.floors.none_happened();  // The head has checked that no earlier attempt took effect.
      return settle(i, reply.error());
    case Status::kStale:
      if (const Version before = write.floors.on_stale(outcome.version); before != 0)
        attempt_.stuck |= !is_chasing_a_fence(before, outcome, reply.now);
      return;
    case Status::kTooOld:
      if (!write.floors.in_doubt()) return settle(i, reply.error());
      if (write.floors.on_too_old(wire::RecentWrites::decode(outcome.version),
                                  boot_time() - call_.started()))
        return;
      return attempt_.too_old.push_back({i, reply.error()});
    default:
      if (reply.status == Status::kUnsure) write.floors.on_unsure(outcome.version);
      on_failure(i, reply.error(), reply.status == Status::kUnsure);
      write.unanswered = false;
  }
}

void WriteWindow::on_failure(size_t i, const Error& error, bool sent) {
  Write& write = writes_[i];
  if (sent) write.floors.may_have_happened();
  // These two would tell the caller that nothing was done.
  const bool is_refusal = error.code == Errc::kInvalidArgument || error.code == Errc::kUnauthorized;
  if (is_refusal && write.floors.in_doubt()) {
    return settle(i, fail(Errc::kUnavailable,
                          "an attempt had no answer, and the next was refused: {}", error.message));
  }
  if (error.code != Errc::kUnavailable) return settle(i, error);
  call_.note(error);
  attempt_.stuck = write.unanswered = true;
  if (!call_.is_one_attempt()) return;
  // Its caller has somewhere else to go, and each put that reserves would wait for the same node.
  settle(i, error);
  attempt_.cut_short = true;
}

// The others may have had no second attempt while these were waited for, and get a moment more.
bool WriteWindow::give_up_unanswered(const Routes* routes, const Error& why) {
  const size_t before = left_;
  for (size_t i = 0; i < keys_.size() && why.code == Errc::kUnavailable; ++i) {
    if (writes_[i].done || !writes_[i].unanswered) continue;
    if (routes != nullptr) call_.give_up_on(path_of(*routes, i));
    settle(i, why);
  }
  if (left_ < before) call_.progressed(boot_time());
  return left_ < before;
}

// A head is silent too while it waits for a later copy.
Path WriteWindow::path_of(const Routes& routes, size_t i) const {
  const PartitionId partition = routes.map.partition_of(writes_[i].hash);
  Path path;
  if (routes.head_of(partition) == nullptr) return path;
  for (const Copy& copy : routes.partition(partition).chain)
    path.push_back(routes.endpoints[copy.member]);
  return path;
}

void WriteWindow::settle_if_given_up(const Routes& routes, size_t i) {
  const std::optional<Error>& why = call_.gave_up();
  if (why && call_.has_given_up_on(path_of(routes, i))) settle(i, *why);
}

void WriteWindow::note_abandoned() {
  for (size_t i = 0; i < keys_.size(); ++i) {
    if (!in_doubt(i)) continue;
    call_.core().part<AbandonedWrites>().add(keys_[i], writes_[i].sent(),
                                             call_.deadline() + kTakenPastDeadline, boot_time());
  }
}

void WriteWindow::fence_abandoned(const Routes& routes) {
  AbandonedWrites& abandoned = call_.core().part<AbandonedWrites>();
  if (abandoned.empty()) return;
  Questions<wire::Recall> fences(call_);
  std::vector<std::pair<size_t, uint64_t>> asked;
  for (size_t i = 0; i < keys_.size(); ++i) {
    const PartitionId partition = routes.map.partition_of(writes_[i].hash);
    Endpoint* const head = routes.head_of(partition);
    if (!writes_[i].done) settle_if_given_up(routes, i);
    if (writes_[i].done || head == nullptr) continue;
    for (const SentWrite& sent : abandoned.writes_of(keys_[i])) {
      fences.add(*head, sent.fence(keys_[i], routes.partition(partition).term, *head), kNever);
      asked.emplace_back(i, sent.id);
    }
  }
  const auto answers = fences.ask();
  std::vector<size_t>& unfenced = attempt_.unfenced;
  for (size_t n = 0; n < asked.size(); ++n) {
    const auto [i, id] = asked[n];
    if (answers[n].ok()) {
      abandoned.note_fenced(keys_[i], id);
      // Or a write that needs most of its time would fail for ever, once it had failed once.
      call_.progressed(boot_time());
    } else if (unfenced.empty() || unfenced.back() != i) {
      unfenced.push_back(i);
      on_failure(i, answers[n].error(), false);
    }
  }
}

void WriteWindow::ask_second_copies(const Routes& routes) {
  const std::vector<std::pair<size_t, Error>> doubts = std::exchange(attempt_.too_old, {});
  std::vector<wire::Recall> writes;
  writes.reserve(doubts.size());
  for (const auto& [i, error] : doubts)
    writes.push_back(
        {keys_[i], writes_[i].floors.term(), writes_[i].id, writes_[i].floors.lowest()});
  const std::vector<Recollection> answers = recall(call_, routes, writes);
  for (size_t n = 0; n < doubts.size(); ++n) {
    const auto& [i, error] = doubts[n];
    if (answers[n].status == Status::kOk) {
      settle(i, std::optional(answers[n].version));
    } else if (answers[n].status == Status::kAbsent) {
      writes_[i].floors.none_happened();
    } else if (answers[n].status == Status::kTooOld) {
      settle(i, error);
    } else {
      on_failure(i, error, false);
    }
  }
}

// A prefix's removal raises its fence again and again. The node is well, so there is no need to
// wait for it, or to turn to another.
bool WriteWindow::is_chasing_a_fence(Version before, const wire::Outcome& stale, Time now) const {
  return stale.version > before && now - call_.started() < call_.core().options.timeout;
}

}  // namespace leasehold::client
