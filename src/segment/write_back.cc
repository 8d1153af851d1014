#include "segment/write_back.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/statfs.h>

#include <algorithm>
#include <condition_variable>
#include <tuple>
#include <vector>

#include "base/clock.h"

namespace leasehold::segment {
namespace {

constexpr off_t kMarkAt = kStateOffset - sizeof(uint32_t);
static_assert(sizeof(Header) <= kMarkAt);

constexpr Duration kWatchPeriod = 500ms;

auto file_system_of(const Fd& file) {
  struct statfs system {};
  fstatfs(file.get(), &system);
  return system.f_type;
}

// Holes do not count.
bool is_cached(const Fd& file, off_t start, off_t end) {
  while ((start = lseek(file.get(), start, SEEK_DATA)) >= 0 && start < end) {
    const off_t hole = std::min(lseek(file.get(), start, SEEK_HOLE), end);
    start -= start % static_cast<off_t>(kPageSize);
    const auto length = static_cast<size_t>(hole - start);
    void* range = mmap(nullptr, length, PROT_READ, MAP_SHARED, file.get(), start);
    if (range == MAP_FAILED) return false;
    std::vector<unsigned char> pages(divide_up(length, kPageSize));
    mincore(range, length, pages.data());
    munmap(range, length);
    if (std::ranges::any_of(pages, [](unsigned char page) { return (page & 1U) == 0; }))
      return false;
    start = hole;
  }
  return true;
}

}  // namespace

bool is_on_a_disk(const Fd& file) { return file_system_of(file) != TMPFS_MAGIC; }

WriteBack::Mark WriteBack::mark() const {
  Mark mark = Mark::kInDoubt;
  std::ignore = pread(file_.get(), &mark, sizeof mark, kMarkAt);
  return mark;
}

void WriteBack::set_mark(Mark mark) {
  std::ignore = pwrite(file_.get(), &mark, sizeof mark, kMarkAt);
}

// A mapping leads to the file that has the pages, also from an overlay. Its sync reports a failure
// anywhere in that file.
bool WriteBack::sync_header() const {
  const Mapping header = map_memory(kStateOffset, PROT_READ, MAP_SHARED, file_.get());
  return header && msync(header.get(), kStateOffset, MS_SYNC) == 0;
}

// sync_file_range costs the disk nothing, but an overlay does not pass it on.
bool WriteBack::reports_failure() const {
  return file_system_of(file_) == OVERLAYFS_SUPER_MAGIC
             ? !sync_header()
             : sync_file_range(file_.get(), 0, 1, SYNC_FILE_RANGE_WAIT_BEFORE) != 0;
}

// The arena is left out, since each reader checks a value against its record.
void WriteBack::open(const Geometry& geometry, bool has_witness) {
  if (!is_on_a_disk(file_)) return;
  if (reports_failure() || is_in_doubt()) return set_mark(Mark::kInDoubt);
  const bool is_current = mark() == Mark::kSynced || mark() == Mark::kOfAnEarlierRelease ||
                          (is_cached(file_, 0, static_cast<off_t>(geometry.log_offset(kShards))) &&
                           is_cached(file_, static_cast<off_t>(geometry.slots_offset(0)),
                                     static_cast<off_t>(geometry.total()))) ||
                          (has_witness && syncfs(file_.get()) == 0);
  set_mark(is_current ? Mark::kInUse : Mark::kInDoubt);
  // The disk must not go on saying that it was synced.
  if (!sync_header()) set_mark(Mark::kInDoubt);
}

void WriteBack::watch() {
  watcher_ = std::jthread([this](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any sleeper;
    while (!sleeper.wait_for(lock, stop, kWatchPeriod, [&] { return stop.stop_requested(); })) {
      if (!reports_failure()) continue;
      set_mark(Mark::kInDoubt);
      has_failed_ = true;
    }
  });
}

void WriteBack::close() {
  watcher_ = {};
  if (has_failed_) return set_mark(Mark::kInDoubt);
  if (!is_on_a_disk(file_) || is_in_doubt()) return;
  set_mark(fdatasync(file_.get()) == 0 ? Mark::kSynced : Mark::kInDoubt);
}

}  // namespace leasehold::segment
