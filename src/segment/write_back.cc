#include "segment/write_back.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/statfs.h>

#include <algorithm>
#include <tuple>
#include <vector>

namespace leasehold::segment {
namespace {

constexpr off_t kMarkAt = kStateOffset - sizeof(uint32_t);
static_assert(sizeof(Header) <= kMarkAt);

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

bool is_on_a_disk(const Fd& file) {
  struct statfs system {};
  fstatfs(file.get(), &system);
  return system.f_type != TMPFS_MAGIC;
}

WriteBack::Mark WriteBack::mark() const {
  Mark mark = Mark::kInDoubt;
  std::ignore = pread(file_.get(), &mark, sizeof mark, kMarkAt);
  return mark;
}

void WriteBack::set_mark(Mark mark) {
  std::ignore = pwrite(file_.get(), &mark, sizeof mark, kMarkAt);
}

// The arena is left out, since each reader checks a value against its record.
void WriteBack::open(const Geometry& geometry) {
  if (!is_on_a_disk(file_) || has_failed() || is_in_doubt()) return;
  const bool is_current = mark() == Mark::kSynced || mark() == Mark::kOfAnEarlierRelease ||
                          (is_cached(file_, 0, static_cast<off_t>(geometry.log_offset(kShards))) &&
                           is_cached(file_, static_cast<off_t>(geometry.slots_offset(0)),
                                     static_cast<off_t>(geometry.total()))) ||
                          syncfs(file_.get()) == 0;
  set_mark(is_current ? Mark::kInUse : Mark::kInDoubt);
  // The disk must not go on saying that it was synced.
  if (sync_file_range(file_.get(), 0, kStateOffset, SYNC_FILE_RANGE_WRITE_AND_WAIT) != 0)
    set_mark(Mark::kInDoubt);
}

bool WriteBack::has_failed() {
  if (!is_on_a_disk(file_) || sync_file_range(file_.get(), 0, 1, SYNC_FILE_RANGE_WAIT_BEFORE) == 0)
    return false;
  set_mark(Mark::kInDoubt);
  return true;
}

void WriteBack::close() {
  if (!is_on_a_disk(file_) || is_in_doubt()) return;
  set_mark(fdatasync(file_.get()) == 0 ? Mark::kSynced : Mark::kInDoubt);
}

}  // namespace leasehold::segment
