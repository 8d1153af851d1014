#include "client/reads/read.h"

#include "base/checksum.h"
#include "base/error.h"
#include "client/core/drive.h"
#include "client/core/stopwatch.h"
#include "client/mirrors/mirror.h"
#include "client/reads/damaged_copies.h"
#include "client/reads/detour.h"
#include "fetch/transfer.h"

namespace leasehold::client {
namespace {

using fetch::Verdict;

constexpr uint64_t kLongRead = 4 * kMiB;  // From this much on, the leases are renewed meanwhile.
constexpr Duration kFetchTimeout = 3s;
constexpr int kFetchAttempts = 2;  // A connection can break while its node lives.
// One TCP stream is often slower than its link, so a read of this much is fetched in two halves.
constexpr uint64_t kWorthTwoStreams = 2 * kMiB;

// A read, or a stretch of one. Each is checked in full, with the stamp read after its own bytes.
struct Part {
  RangeRead* read;
  Holding* holding;  // The read's, or its detour.
  uint64_t skip;     // Of the read's buffer.
  uint64_t size;
  bool second_stream = false;
};
using Parts = absl::InlinedVector<Part, 1>;

// Of bytes that have come.
Result<> result_of(Verdict verdict, const Holding& holding) {
  if (verdict == Verdict::kGood) return {};
  const std::string& node = holding.endpoint.address();
  if (verdict == Verdict::kNodeGone)
    return fail(Errc::kLeaseInvalid, "the lease's node, {}, has stopped or restarted", node);
  if (verdict == Verdict::kReused)
    return fail(Errc::kLeaseInvalid, "the lease has ended, and its memory was freed");
  holding.core.part<DamagedCopies>().note(holding.key_hash, holding.grant.version,
                                          holding.endpoint.id());
  return fail(Errc::kLeaseInvalid, "the bytes on {} do not match their checksum", node);
}

// `now` is a time by which it had come.
Result<> read_carried(RangeRead& read, Time now) {
  const Holding& holding = *read.holding;
  LH_TRY(holding.check(now));
  const Verdict verdict =
      fetch::read_carried(holding.grant, read.carried, read.offset, read.buffer);
  read.damaged = verdict == Verdict::kDamaged;
  return result_of(verdict, holding);
}

// The parts that come from one process of one node, by one stream.
class Source final : public Flow {
 public:
  explicit Source(const Part& first)
      : Flow(first.holding->endpoint),
        first_(first),
        transfer_(first.holding->core.has_job_secret) {
    role = wire::Role::kFetch;
    incarnation = first.holding->incarnation;
  }

  bool serves(const Part& part) const {
    return part.holding->incarnation == incarnation &&
           !part.holding->segment == !first_.holding->segment &&
           part.read->in_place == first_.read->in_place &&
           part.second_stream == first_.second_stream;
  }

  void add(const Part& part) {
    const RangeRead& read = *part.read;
    parts_.push_back(part);
    bytes_ += part.size;
    renew_at_ = std::min(renew_at_, part.holding->renew_at());
    transfer_.add(part.holding->grant, read.offset + part.skip,
                  read.buffer.subspan(part.skip, part.size));
    if (!Detours::may_have_one(read) || part.holding != read.holding) course_ = Course::kStaying;
  }

  // False if the bytes must be fetched.
  bool copy_locally() {
    const Holding& own = *first_.holding;
    if (!own.segment) return false;
    const auto segment = own.segment.if_alive(incarnation);
    segment ? transfer_.copy(*segment, incarnation, first_.read->in_place)
            : transfer_.note_node_gone();
    return true;
  }

  std::optional<bool> advance(Time now) override {
    if (pins_.empty() && now >= renew_at_) {
      for (const Part& part : parts_) pins_.emplace_back(*part.holding);
    }
    if (!stream->connection.take_turn(*this)) return false;
    wire::Channel& channel = stream->connection.channel();
    const std::optional<bool> moved = transfer_.advance(channel, stream->out);
    const bool asks_again = moved.value_or(false) && transfer_.must_ask() && !finished();
    return asks_again && !transfer_.advance(channel, stream->out) ? std::nullopt : moved;
  }
  bool finished() const override { return transfer_.finished(); }
  bool sending() const override { return transfer_.must_ask(); }

  bool may_leave() const { return course_ == Course::kMayLeave; }
  bool has_left() const { return course_ == Course::kLeft; }

  void add_unread(std::vector<const RangeRead*>& reads, uint64_t least_size = 0) const {
    for (size_t i = 0; i < parts_.size(); ++i) {
      if (transfer_.verdict(i) == Verdict::kUnread && parts_[i].read->buffer.size() >= least_size)
        reads.push_back(parts_[i].read);
    }
  }

  // It gives its node up only if another has all that is still to come.
  void leave_for(const Detours& detours) {
    std::vector<const RangeRead*> unread;
    add_unread(unread);
    const auto is_elsewhere = [&](const RangeRead* read) {
      return detours.of(*read) != nullptr || detours.is_outdated(*read);
    };
    course_ = std::ranges::all_of(unread, is_elsewhere) ? Course::kLeft : Course::kStaying;
    if (has_left()) failure = fail(Errc::kUnavailable, "{}: no answer", endpoint->address());
  }

  // A wait is as if for the most that a lookup usually brings.
  void note_wait(Time now) const {
    if (failure || first_.holding->segment) return;
    endpoint->waits.note(
        (moved_at - began_at) / static_cast<int64_t>(1 + bytes_ / wire::kUsualInline), now);
  }

  // A part that fails makes its read fail. One that is unread goes in `again` instead, if it has a
  // detour to take, or with `retry`. With `may_return`, one on a detour goes back to its own lease.
  void judge(Time now, bool retry, bool may_return, const Detours& detours, Parts& again) const {
    for (size_t i = 0; i < parts_.size(); ++i) {
      const Part& part = parts_[i];
      if (transfer_.verdict(i) == Verdict::kUnread && failure->code != Errc::kInterrupted) {
        Holding* const detour = detours.of(*part.read);
        if (detour != nullptr && detour != part.holding) {
          again.push_back({part.read, detour, part.skip, part.size, part.second_stream});
          continue;
        }
        if (retry) {
          again.push_back({part.read, part.holding, part.skip, part.size});
          continue;
        }
        if (may_return && detour != nullptr) {
          again.push_back(
              {part.read, part.read->holding, part.skip, part.size, part.second_stream});
          continue;
        }
      }
      part.read->damaged |= transfer_.verdict(i) == Verdict::kDamaged;
      Result<> result = outcome(transfer_.verdict(i), *part.holding, now);
      if (!result.ok() && (part.read->result.ok() || result.error().code == Errc::kInterrupted))
        part.read->result = std::move(result);
    }
  }

 private:
  Result<> outcome(Verdict verdict, const Holding& holding, Time now) const {
    if (verdict == Verdict::kUnread && failure->code == Errc::kInterrupted) return *failure;
    LH_TRY(holding.check(now));
    if (verdict != Verdict::kUnread) return result_of(verdict, holding);
    return fail(Errc::kLeaseInvalid, "the lease's node is gone or out of reach: {}",
                failure->message);
  }

  enum class Course : uint8_t { kMayLeave, kStaying, kLeft };

  Part first_;
  Course course_ = Course::kMayLeave;
  uint64_t bytes_ = 0;
  Parts parts_;
  fetch::Transfer transfer_;
  Time renew_at_ = kNever;
  std::vector<Pin> pins_;  // Taken if a fetch turns out to be slow.
};

// Whether its connection broke, or was never made, though its node may well be there.
bool cut_off(const Source& source, std::span<const Source> all, Time now) {
  return source.failure && source.failure->code == Errc::kUnavailable && !source.has_left() &&
         std::any_of(all.begin(), all.end(), [&](const Source& each) {
           return each.endpoint == source.endpoint && now - each.moved_at < 1s;
         });
}

// A source that moves again while its detours are looked for goes on.
void leave_stalled(Call& call, Driver& driver, std::span<Source* const> stalled, Duration patience,
                   Detours& detours) {
  const Time began = driver.looked_at();
  const bool were_prompt =
      std::ranges::any_of(stalled, [](const Source* each) { return !each->endpoint->on_trial(); });
  std::vector<const RangeRead*> unread;
  for (const Source* source : stalled) source->add_unread(unread);
  detours.find(call, unread, Detours::kLeastSearch + patience);
  if (were_prompt) call.core().hedging.note_second_try(patience, boot_time());
  driver.run([] { return true; });
  for (Source* source : stalled) {
    if (source->stream != nullptr && source->moved_at <= began) source->leave_for(detours);
  }
}

// Runs the sources until each has finished, failed or left.
void run_watching(Call& call, Driver& driver, std::span<Source> sources, Detours& detours) {
  const Duration patience = call.core().hedging.after(driver.looked_at());
  bool was_prompt = true;
  for (Time next = driver.looked_at() + patience; !driver.idle();) {
    driver.run(std::exchange(next, kNever));
    absl::InlinedVector<Source*, 4> stalled;
    for (Source& source : sources) {
      if (source.stream == nullptr || !source.may_leave()) continue;
      const Time due = late_at(source, patience);
      next = std::min(next, due);
      if (due <= driver.looked_at()) stalled.push_back(&source);
    }
    if (stalled.empty()) continue;
    was_prompt = false;
    leave_stalled(call, driver, stalled, patience, detours);
  }
  if (was_prompt) call.core().hedging.note_prompt_round();
}

// It leaves in `parts` those that have a detour to take. The first attempts also leave those that
// were cut off, all for the first stream, and those whose detour has failed. `meanwhile` runs once
// the requests have left.
void transfer(Call& call, Parts& parts, int attempt, Detours& detours,
              absl::FunctionRef<void()> meanwhile) {
  absl::InlinedVector<Source, 1> sources;
  for (const Part& part : parts) {
    auto* source = std::find_if(sources.begin(), sources.end(),
                                [&](const Source& each) { return each.serves(part); });
    (source == sources.end() ? sources.emplace_back(part) : *source).add(part);
  }
  absl::InlinedVector<Flow*, 8> remote;
  for (Source& source : sources) {
    if (!source.copy_locally()) remote.push_back(&source);
  }
  bool has_copies = false;
  if (!remote.empty()) {
    const std::shared_ptr<const Routes> routes = call.core().router.current();
    has_copies = routes && routes->map.copies > 1;
    for (Flow* flow : remote) flow->silence_timeout = has_copies ? kFetchTimeout : kNever;
    Driver driver(call);
    driver.add(remote);
    driver.run([] { return true; });
    meanwhile();
    if (has_copies && std::ranges::any_of(sources, &Source::may_leave))
      run_watching(call, driver, sources, detours);
    driver.run();
  }
  parts.clear();
  const Time now = boot_time();
  for (const Source& source : sources) {
    const bool retry = attempt < kFetchAttempts && cut_off(source, sources, now);
    if (has_copies && !retry && source.failure && source.failure->code != Errc::kInterrupted) {
      std::vector<const RangeRead*> long_reads;  // To begin any other again loses nothing.
      source.add_unread(long_reads, fetch::stretch_of(0));
      detours.find(call, long_reads, Detours::kLeastSearch);
    }
    source.note_wait(now);
    source.judge(now, retry, attempt <= kFetchAttempts, detours, parts);
  }
}

// Parts meet where a chunk ends, so that none is fetched twice.
void add_stretches(RangeRead& read, uint64_t from, uint64_t to, bool second_stream, Parts& parts) {
  const uint64_t stretch = fetch::stretch_of(to - from);
  while (from < to) {
    const uint64_t end =
        std::min(round_up(read.offset + from + stretch, kChunkSize) - read.offset, to);
    parts.push_back({&read, read.holding, from, end - from, second_stream});
    from = end;
  }
}

// A node that has just failed, perhaps by refusing a second connection, is asked for only one.
void add_parts(RangeRead& read, Parts& parts) {
  const Holding& holding = *read.holding;
  const uint64_t size = read.buffer.size();
  if (size < kWorthTwoStreams || holding.segment)
    return parts.push_back({&read, read.holding, 0, size});
  const uint64_t half = holding.endpoint.suspect(boot_time())
                            ? size
                            : round_up(read.offset + size / 2, kChunkSize) - read.offset;
  add_stretches(read, 0, half, false, parts);
  add_stretches(read, half, size, true, parts);
}

// False if its node has gone, since to read a dead node's pages takes memory, or ends in SIGBUS.
bool is_damaged_in_place(const Holding& holding) {
  const auto segment = holding.segment.if_alive(holding.incarnation);
  Chunker chunker;
  for (const Extent& extent : holding.grant.extents) {
    for (uint64_t done = 0; done < extent.length; done += kChunkSize) {
      if (!segment || !segment->alive(holding.incarnation)) return false;
      chunker.add(
          {segment->base() + extent.offset + done, std::min(kChunkSize, extent.length - done)});
    }
  }
  return !std::ranges::equal(chunker.checksums(), holding.grant.checksums);
}

Result<> prepare(RangeRead& read, Time now) {
  const uint64_t size = read.holding->grant.size;
  if (read.offset > size) {
    return fail(Errc::kInvalidArgument, "offset {} is past the end of a value of {} bytes",
                read.offset, size);
  }
  read.buffer = read.buffer.first(std::min<uint64_t>(read.buffer.size(), size - read.offset));
  return read.holding->check(now);
}

}  // namespace

void read_all(Call& call, std::span<RangeRead> reads) {
  const Stopwatch::During phase(call, Stopwatch::Phase::kRead);
  absl::InlinedVector<RangeRead*, 1> wanted;
  uint64_t bytes = 0;
  for (RangeRead& read : reads) {
    if (read.result.ok()) read.result = prepare(read, call.started());
    if (!read.result.ok() || !read.carried.empty()) continue;
    wanted.push_back(&read);
    bytes += read.buffer.size();
  }
  const auto read_all_carried = [&] {
    std::optional<Time> now;
    for (RangeRead& read : std::exchange(reads, {})) {
      if (read.result.ok() && !read.carried.empty())
        read.result = read_carried(read, now ? *now : now.emplace(boot_time()));
    }
  };
  std::vector<Pin> pins;
  if (bytes >= kLongRead) {
    for (RangeRead* read : wanted) {
      if (!read->holding->grant.released) pins.emplace_back(*read->holding);
    }
    read_all_carried();
    read_from_mirrors(call, wanted);
  }
  Parts parts;
  parts.reserve(wanted.size());
  for (RangeRead* read : wanted) add_parts(*read, parts);
  Detours detours;
  for (int attempt = 1; !parts.empty(); ++attempt)
    transfer(call, parts, attempt, detours, read_all_carried);
  read_all_carried();
}

void read_for_caller(Call& call, std::span<RangeRead> reads) {
  read_all(call, reads);
  for (const RangeRead& read : reads) {
    if (read.result.ok() && !read.holding->holder_offers_reads)
      read.holding->note_read({static_cast<int64_t>(read.offset), read.buffer.size()});
  }
}

// A read of no bytes checks all but the checksums. Those of a copy held when it was made.
Result<> check_views(Holding& holding) {
  RangeRead read{.holding = &holding, .result = holding.check(Time(0))};
  if (read.result.ok()) {
    Call call(holding.core);
    Stopwatch watch(call, "read", "", 1);
    const bool is_damaged = holding.was_mapped && is_damaged_in_place(holding);
    read_all(call, {&read, 1});
    if (read.result.ok() && is_damaged) read.result = result_of(Verdict::kDamaged, holding);
  }
  holding.note_check(read.result.ok());
  return std::move(read.result);
}

}  // namespace leasehold::client
