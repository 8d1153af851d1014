#include "client/read.h"

#include "base/error.h"
#include "client/flow.h"
#include "client/mirror.h"
#include "fetch/transfer.h"

namespace leasehold::client {
namespace {

using fetch::Verdict;

constexpr uint64_t kLongRead = 4 * kMiB;  // From this much on, the leases are renewed meanwhile.
constexpr Duration kFetchPatience = 3s;
constexpr int kFetchAttempts = 2;  // A connection can break while its node lives.

// The reads from one process of one node.
class Source final : public Flow {
 public:
  explicit Source(const RangeRead& first) : Flow(first.holding->endpoint), first_(&first) {
    role = wire::Role::kFetch;
    incarnation = first.holding->incarnation;
  }

  bool serves(const RangeRead& read) const {
    const Holding& own = *first_->holding;
    return read.holding->incarnation == incarnation && read.holding->segment == own.segment &&
           read.in_place == first_->in_place && read.holding->inline_value.empty() &&
           own.inline_value.empty();
  }

  void add(RangeRead& read) {
    reads_.push_back(&read);
    renew_at_ = std::min(renew_at_, read.holding->renew_at());
    transfer_.add(read.holding->grant, read.offset, read.buffer);
  }

  // False if the bytes must be fetched.
  bool copy_locally() {
    const Holding& own = *first_->holding;
    if (!own.inline_value.empty()) {
      transfer_.copy_inline(as_bytes(own.inline_value));
    } else if (own.segment) {
      transfer_.copy(*own.segment, incarnation, first_->in_place);
    }
    return own.segment || !own.inline_value.empty();
  }

  std::optional<bool> advance(Time now) override {
    if (pins_.empty() && now >= renew_at_) {
      for (RangeRead* read : reads_) pins_.emplace_back(*read->holding);
    }
    return transfer_.advance(lane->channel, lane->out);
  }
  bool finished() const override { return transfer_.finished(); }
  bool sending() const override { return transfer_.must_ask() || Flow::sending(); }

  // Adds the reads that a broken connection cut off to `cut_off`.
  void judge(Time now, absl::InlinedVector<RangeRead*, 1>& cut_off) {
    for (size_t i = 0; i < reads_.size(); ++i) {
      RangeRead& read = *reads_[i];
      read.result = outcome(transfer_.verdict(i), *read.holding, now);
      if (transfer_.verdict(i) == Verdict::kUnread && failure->code == Errc::kUnavailable &&
          now - moved_at < 1s)
        cut_off.push_back(&read);
    }
  }

 private:
  Result<> outcome(Verdict verdict, const Holding& holding, Time now) const {
    if (verdict == Verdict::kUnread && failure->code == Errc::kInterrupted) return *failure;
    LH_TRY(holding.check(now));
    switch (verdict) {
      case Verdict::kGood:
        return {};
      case Verdict::kUnread:
        return fail(Errc::kLeaseInvalid, "the lease's node is gone or out of reach: {}",
                    failure->message);
      case Verdict::kNodeGone:
        return fail(Errc::kLeaseInvalid, "the lease's node, {}, has stopped or restarted",
                    endpoint->address());
      case Verdict::kReused:
        return fail(Errc::kLeaseInvalid, "the lease has ended, and its memory was freed");
      case Verdict::kDamaged:
        break;
    }
    return fail(Errc::kLeaseInvalid, "the bytes on {} do not match their checksum",
                endpoint->address());
  }

  const RangeRead* first_;
  absl::InlinedVector<RangeRead*, 1> reads_;
  fetch::Transfer transfer_;
  Time renew_at_ = kNever;
  std::vector<Pin> pins_;  // Taken if a fetch turns out to be slow.
};

void transfer(Call& call, absl::InlinedVector<RangeRead*, 1>& reads) {
  absl::InlinedVector<Source, 1> sources;
  for (RangeRead* read : reads) {
    auto* source = std::find_if(sources.begin(), sources.end(),
                                [&](const Source& each) { return each.serves(*read); });
    (source == sources.end() ? sources.emplace_back(*read) : *source).add(*read);
  }
  absl::InlinedVector<Flow*, 8> remote;
  for (Source& source : sources) {
    if (!source.copy_locally()) remote.push_back(&source);
  }
  if (!remote.empty()) {
    const std::shared_ptr<const Routes> routes = call.core().router.current();
    for (Flow* flow : remote)
      flow->patience = routes && routes->map.copies > 1 ? kFetchPatience : kNever;
    drive(call, remote);
  }
  reads.clear();
  const Time now = boot_time();
  for (Source& source : sources) source.judge(now, reads);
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
  absl::InlinedVector<RangeRead*, 1> wanted;
  uint64_t bytes = 0;
  for (RangeRead& read : reads) {
    if (read.result.ok()) read.result = prepare(read, call.started());
    if (read.result.ok()) wanted.push_back(&read);
    bytes += read.buffer.size();
  }
  std::vector<Pin> pins;
  if (bytes >= kLongRead) {
    for (RangeRead* read : wanted) {
      if (!read->holding->grant.released) pins.emplace_back(*read->holding);
    }
    read_from_mirrors(call, wanted);
    habits().pace.expect(bytes);
  }
  for (int attempt = 0; attempt < kFetchAttempts && !wanted.empty(); ++attempt)
    transfer(call, wanted);
  for (const RangeRead& read : reads) {
    if (read.result.ok()) read.holding->note_read(read.offset, read.buffer.size());
  }
}

}  // namespace leasehold::client
