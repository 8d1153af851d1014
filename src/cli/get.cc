// `get` streams an object through a small buffer. Every byte is verified before it is written, all
// of them come from one version, and the read counts towards `reads` only once they are written, or
// are sure to be.
#include <algorithm>

#include "base/units.h"
#include "cli/commands.h"
#include "cli/failure.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "cli/signals.h"
#include "client/internals.h"

namespace leasehold::cli {
namespace {

constexpr uint64_t kBufferSize = 4 * kMiB;
constexpr int kMaxLeasesForOneRead = 8;

class Download {
 public:
  Download(const Client& client, const GetArgs& args, Duration wait)
      : client_(client), args_(args), wait_(wait) {
    lease_again();
  }

  // Reads the next part of the range into `buffer`, which is empty only if the range is.
  Bytes next(MutableBytes buffer) {
    for (int attempt = 1;; ++attempt) {
      const MutableBytes part = buffer.first(std::min<uint64_t>(buffer.size(), total() - done_));
      const uint64_t offset = std::min(args_.offset, lease_->size()) + done_;
      const Result<uint64_t> count = lease_->read_into(part, offset);
      if (count.ok()) {
        done_ += *count;
        return part.first(*count);
      }
      if (count.error().code != Errc::kLeaseInvalid) quit(count.error());
      if (attempt == kMaxLeasesForOneRead) quit(Exit::kUnavailable, "{}", count.error().message);
      lease_again();
    }
  }

  uint64_t done() const { return done_; }
  uint64_t total() const {
    return std::min(args_.length, lease_->size() - std::min(args_.offset, lease_->size()));
  }

  // Bytes that reached nobody must use up none of the object's `reads`.
  void undo() { lease_->forget_read(); }

  bool will_count() const { return lease_->will_count(); }
  Result<> finish() {
    renewer_.reset();
    client::Holding& holding = client::Internals::holding(*lease_);
    holding.counts_as_a_get = true;
    lease_->release();
    return holding.result_of_count();
  }

 private:
  void lease_again() {
    std::optional<Lease> fresh = must(client_.lease(args_.key, done_ == 0 ? wait_ : 0s));
    if (done_ == 0 && !fresh) quit(Exit::kMiss, "no such key: '{}'", printable(args_.key));
    if (done_ > 0 && (!fresh || fresh->version() != lease_->version())) {
      quit(Exit::kChanged, "the lease ended after {} and '{}' has since changed",
           format_size(done_), printable(args_.key));
    }
    renewer_.reset();
    lease_ = std::move(fresh);
    if (done_ > 0) {  // It is one read, and this lease will count it.
      client::Internals::holding(*lease_).note_read({static_cast<int64_t>(args_.offset), done_});
    }
    // Writing can block for longer than a lease lasts. A failed renewal shows in the next read.
    renewer_.emplace(std::max<Duration>(lease_->remaining() / 3, 1ms),
                     [this] { std::ignore = lease_->renew(); });
  }

  const Client& client_;
  const GetArgs& args_;
  Duration wait_;
  uint64_t done_ = 0;
  std::optional<Lease> lease_;
  std::optional<Ticker> renewer_;
};

bool may_be_the_callers(const Result<>& counted) {
  return counted.ok() || counted.error().reason == Reason::kReadUnconfirmed;
}

Result<> copy(Download& download, Output& output, Progress& progress) {
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(kBufferSize);
  do {
    quit_if_stop_requested();
    const Bytes part = download.next({buffer.get(), kBufferSize});
    progress.set(format_size(download.done()) + " of " + format_size(download.total()));
    if (part.size() == download.total() && output.takes_at_once(part.size())) {
      Result<> counted = download.finish();
      if (may_be_the_callers(counted)) output.write(part);
      return counted;
    }
    try {
      output.write(part);
      if (download.done() < download.total()) continue;
      output.flush();
      if (download.will_count()) output.secure();
    } catch (const Failure&) {
      download.undo();
      throw;
    }
  } while (download.done() < download.total());
  return download.finish();
}

}  // namespace

// A read that comes too late begins again, unless its bytes have been passed on.
void get(const Session& session, const GetArgs& args) {
  Output output(args.file);
  const bool to_terminal = args.file == "-" && isatty(STDOUT_FILENO) != 0;
  Progress progress(session.quiet || to_terminal,
                    args.wait > 0s ? "waiting for the key" : "waiting for a node to answer");
  const Time began = boot_time();
  for (int attempts_after_wait = 0; attempts_after_wait < kMaxLeasesForOneRead;) {
    const Duration wait = std::max<Duration>(args.wait - (boot_time() - began), 0s);
    if (wait == 0s) ++attempts_after_wait;
    Download download(session.client, args, wait);
    const Result<> counted = copy(download, output, progress);
    if (may_be_the_callers(counted)) {
      output.commit(download.will_count());
      if (counted.ok()) return;
      quit(Exit::kUnconfirmed, "the value was written, but {}", counted.error().message);
    }
    const bool is_clean = output.take_back();
    if (counted.error().code != Errc::kLeaseInvalid) quit(counted.error());
    if (!is_clean) break;
  }
  const Result<bool> has_another = session.client.contains(args.key);
  quit(has_another.ok() && !*has_another ? Exit::kMiss : Exit::kChanged,
       "the read of '{}' came too late to count", printable(args.key));
}

}  // namespace leasehold::cli
