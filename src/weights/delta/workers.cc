#include "weights/delta/workers.h"

#include <algorithm>

#include "base/limits.h"

namespace leasehold::weights::delta {
namespace {

constexpr uint64_t kMostThreads = 8;  // Memory is the limit by then, and a host has several ranks.
constexpr uint64_t kBytesForAThread = 4 * kMiB;

}  // namespace

Workers::Workers(size_t items, uint64_t bytes, Work work)
    : work_(std::move(work)), items_(items), done_(items) {
  uint64_t threads = std::min({kMostThreads, items, bytes / kBytesForAThread});
  if (threads > 1) threads = std::min<uint64_t>(threads, Limits().cores());
  try {
    while (crew_->threads.size() + 1 < threads) {
      crew_->threads.emplace_back([this] {
        for (Codec codec; work_on_next(codec);) {
        }
      });
    }
  } catch (const std::system_error&) {  // The caller does the work.
  }
}

Workers::~Workers() {
  next_ = items_;
  if (forks_ != forks_so_far()) std::ignore = crew_.release();
  if (crew_) crew_->threads.clear();
}

bool Workers::work_on_next(Codec& codec) {
  const size_t item = next_++;
  if (item >= items_) return false;
  work_(item, codec);
  const std::lock_guard lock(crew_->mutex);
  done_[item] = true;
  while (done_in_a_row_ < items_ && done_[done_in_a_row_]) ++done_in_a_row_;
  crew_->progress.notify_one();
  return true;
}

size_t Workers::await(size_t least) {
  while (done_in_a_row_ < least && work_on_next(codec_)) {
  }
  std::unique_lock lock(crew_->mutex);
  crew_->progress.wait(lock, [&] { return done_in_a_row_ >= least; });
  return done_in_a_row_;
}

}  // namespace leasehold::weights::delta
