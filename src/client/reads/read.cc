#include "client/reads/read.h"

#include "base/checksum.h"
#include "base/error.h"
#include "client/core/drive.h"
#include "client/core/stopwatch.h"
#include "client/mirrors/mirror.h"
#include "client/reads/damaged_copies.h"
#include "fetch/transfer.h"

namespace leasehold::client {
namespace {

using fetch::Verdict;

constexpr uint64_t kLongRead = 4 * kMiB;  // From this much on, the leases are renewed meanwhile.
constexpr Duration kFetchTimeout = 3s;
constexpr int kFetchAttempts = 2;  // A connection can break while its node lives.
// One TCP stream is often slower than its link, so a read of this much is fetched in two halves.
constexpr uint64_t kWorthTwoStreams = 2 * kMiB;

// A read, or half of one. Each is checked in full, with the stamp read after its own bytes.
struct Part {
  RangeRead* read;
  uint64_t skip;  // Of the read's buffer.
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
  holding.core.part<DamagedCopies>().note(holding.key_hash, holding.endpoint.id());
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
      : Flow(first.read->holding->endpoint),
        first_(first.read),
        second_stream_(first.second_stream),
        transfer_(first.read->holding->core.has_job_secret) {
    role = wire::Role::kFetch;
    incarnation = first_->holding->incarnation;
  }

  bool serves(const Part& part) const {
    const RangeRead& read = *part.read;
    const Holding& own = *first_->holding;
    return read.holding->incarnation == incarnation && !read.holding->segment == !own.segment &&
           read.in_place == first_->in_place && part.second_stream == second_stream_;
  }

  void add(const Part& part) {
    const RangeRead& read = *part.read;
    parts_.push_back(part);
    renew_at_ = std::min(renew_at_, read.holding->renew_at());
    transfer_.add(read.holding->grant, read.offset + part.skip,
                  read.buffer.subspan(part.skip, part.size));
  }

  // False if the bytes must be fetched.
  bool copy_locally() {
    const Holding& own = *first_->holding;
    if (!own.segment) return false;
    const auto segment = own.segment.if_alive(incarnation);
    segment ? transfer_.copy(*segment, incarnation, first_->in_place) : transfer_.note_node_gone();
    return true;
  }

  std::optional<bool> advance(Time now) override {
    if (pins_.empty() && now >= renew_at_) {
      for (const Part& part : parts_) pins_.emplace_back(*part.read->holding);
    }
    if (!stream->connection.take_turn(*this)) return false;
    wire::Channel& channel = stream->connection.channel();
    const std::optional<bool> moved = transfer_.advance(channel, stream->out);
    const bool asks_again = moved.value_or(false) && transfer_.must_ask() && !finished();
    return asks_again && !transfer_.advance(channel, stream->out) ? std::nullopt : moved;
  }
  bool finished() const override { return transfer_.finished(); }
  bool sending() const override { return transfer_.must_ask(); }

  // A part that fails makes its read fail. With `retry`, one that is unread goes in `again`
  // instead.
  void judge(Time now, bool retry, Parts& again) const {
    for (size_t i = 0; i < parts_.size(); ++i) {
      const Part& part = parts_[i];
      if (retry && transfer_.verdict(i) == Verdict::kUnread) {
        again.push_back({part.read, part.skip, part.size});
        continue;
      }
      part.read->damaged |= transfer_.verdict(i) == Verdict::kDamaged;
      Result<> result = outcome(transfer_.verdict(i), *part.read->holding, now);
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

  const RangeRead* first_;
  bool second_stream_;
  Parts parts_;
  fetch::Transfer transfer_;
  Time renew_at_ = kNever;
  std::vector<Pin> pins_;  // Taken if a fetch turns out to be slow.
};

// Whether its connection broke, or was never made, though its node may well be there.
bool cut_off(const Source& source, std::span<const Source> all, Time now) {
  return source.failure && source.failure->code == Errc::kUnavailable &&
         std::any_of(all.begin(), all.end(), [&](const Source& each) {
           return each.endpoint == source.endpoint && now - each.moved_at < 1s;
         });
}

// With `may_retry`, it leaves in `parts` those that were cut off, all for the first stream.
// `meanwhile` runs once the requests have left.
void transfer(Call& call, Parts& parts, bool may_retry, absl::FunctionRef<void()> meanwhile) {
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
  if (!remote.empty()) {
    const std::shared_ptr<const Routes> routes = call.core().router.current();
    for (Flow* flow : remote)
      flow->silence_timeout = routes && routes->map.copies > 1 ? kFetchTimeout : kNever;
    Driver driver(call);
    driver.add(remote);
    driver.run([] { return true; });
    meanwhile();
    driver.run();
  }
  parts.clear();
  const Time now = boot_time();
  for (const Source& source : sources)
    source.judge(now, may_retry && cut_off(source, sources, now), parts);
}

// The halves meet where a chunk ends, so that none is fetched twice. A node that has just failed,
// perhaps by refusing a second connection, is asked for only one.
void add_parts(RangeRead& read, Parts& parts) {
  const Holding& holding = *read.holding;
  const uint64_t size = read.buffer.size();
  if (size < kWorthTwoStreams || holding.segment || holding.endpoint.suspect(boot_time())) {
    return parts.push_back({&read, 0, size});
  }
  const uint64_t half = round_up(read.offset + size / 2, kChunkSize) - read.offset;
  parts.push_back({&read, 0, half});
  parts.push_back({&read, half, size - half, true});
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
  for (int attempt = 1; !parts.empty(); ++attempt)
    transfer(call, parts, attempt < kFetchAttempts, read_all_carried);
  read_all_carried();
}

void read_for_caller(Call& call, std::span<RangeRead> reads) {
  read_all(call, reads);
  for (const RangeRead& read : reads) {
    if (read.result.ok() && !read.holding->holder_offers_reads)
      read.holding->note_read({static_cast<int64_t>(read.offset), read.buffer.size()});
  }
}

// A read of no bytes checks all but the checksums, which held when each view was made.
Result<> check_views(Holding& holding) {
  RangeRead read{.holding = &holding, .result = holding.check(Time(0))};
  if (read.result.ok()) {
    Call call(holding.core);
    Stopwatch watch(call, "read", "", 1);
    read_all(call, {&read, 1});
  }
  holding.note_check(read.result.ok());
  return std::move(read.result);
}

}  // namespace leasehold::client
