#include "rpc/shared_segments.h"

#include <fcntl.h>
#include <pthread.h>

#include <map>
#include <mutex>

#include "base/error.h"

namespace leasehold::rpc {
namespace {

struct MappedSegments {
  struct Entry {
    int file = -1;  // Once it has been let go of, -1 again.
    size_t views = 0;
  };

  // The addresses and the descriptor stay taken, since their owner may yet free them.
  void let_go_in_child() {
    for (auto& [reader, entry] : entries) {
      if (entry.views > 0 || entry.file < 0) continue;
      std::ignore = mmap(const_cast<std::byte*>(reader->base()), reader->geometry().total(),
                         PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_NORESERVE, -1, 0);
      const Fd nothing(open("/", O_PATH | O_CLOEXEC));
      dup3(nothing.get(), std::exchange(entry.file, -1), O_CLOEXEC);
    }
  }

  std::mutex mutex;
  std::map<const segment::Reader*, Entry> entries;
};

// It is never destroyed, since a client may be used in the destructor of a static.
MappedSegments& mapped_segments() {
  static auto* const all = new MappedSegments;
  return *all;
}

void unlock_segments() { mapped_segments().mutex.unlock(); }

[[maybe_unused]] const MappedSegments& kSegmentsMadeAtLoad = mapped_segments();  // See forks.h.
[[maybe_unused]] const int kSegmentsFollowForks =
    pthread_atfork([] { mapped_segments().mutex.lock(); }, unlock_segments,
                   [] {
                     mapped_segments().let_go_in_child();
                     unlock_segments();
                   });

}  // namespace

Result<Segment> map_client_segment(Fd file) {
  const int number = file.get();
  const std::lock_guard lock(mapped_segments().mutex);
  Result<Segment> opened = segment::Reader::open(std::move(file));
  LH_TRY(opened);
  (*opened)->hide_tables();
  mapped_segments().entries[opened->get()].file = number;
  return Segment(opened->get(), [owner = *opened](const segment::Reader* reader) mutable {
    const std::lock_guard at_its_end(mapped_segments().mutex);
    mapped_segments().entries.erase(reader);
    owner.reset();
  });
}

Segment keep_across_forks(Segment segment) {
  const auto count = [reader = segment.get()](int change) {
    const std::lock_guard lock(mapped_segments().mutex);
    mapped_segments().entries[reader].views += change;
  };
  count(1);
  const segment::Reader* const reader = segment.get();
  return {reader, [count, owner = std::move(segment)](const segment::Reader* /*reader*/) mutable {
            count(-1);
            owner.reset();
          }};
}

}  // namespace leasehold::rpc
