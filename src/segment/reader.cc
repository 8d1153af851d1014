#include "segment/reader.h"

#include <linux/futex.h>
#include <sys/stat.h>

#include <fstream>

#include "base/checksum.h"
#include "base/error.h"
#include "base/fence.h"

namespace leasehold::segment {
namespace {

constexpr size_t kMaxJoinedExtents = 1024;
constexpr size_t kUsualMapCount = 65530;

std::atomic<size_t> joined_extents{0};

size_t most_joined_extents() {
  static std::atomic<size_t> most{0};  // It has no guard, which a fork could leave locked.
  if (most == 0) {
    size_t limit = 0;
    most = (std::ifstream("/proc/sys/vm/max_map_count") >> limit ? limit : kUsualMapCount) / 8;
  }
  return most;
}

Joined reserve_joined(size_t size, size_t extents) {
  Mapping room;
  if ((joined_extents += extents) <= most_joined_extents())
    room = map_memory(size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE);
  if (!room) joined_extents -= extents;
  return {room.release(), Unjoin{size, extents}};
}

}  // namespace

Mapping map_segment(int fd, uint64_t size, int protection) {
  Mapping room =
      map_memory(size + kHugePage, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE);
  if (!room) return room;
  const uint64_t lead = -reinterpret_cast<uintptr_t>(room.get()) % kHugePage;
  std::byte* base = room.get() + lead;
  // After mlockall(), a mapping that could be read at once would have all its holes filled.
  if (mmap(base, size, PROT_NONE, MAP_SHARED | MAP_FIXED, fd, 0) == MAP_FAILED) return nullptr;
  munlock(base, size);
  if (mprotect(base, size, protection) != 0) return nullptr;
  munmap(room.release(), lead);
  munmap(base + size, kHugePage - lead);
  madvise(base, size, MADV_DONTDUMP);
  return {base, Unmap{size}};
}

uint32_t header_check(const Header& header) {
  return crc32c(std::as_bytes(std::span(&header.node_id, 1)),
                crc32c(std::as_bytes(std::span(&header.geometry, 1))));
}

Result<> read_header(int fd, Header& header) {
  struct stat status {};
  if (fstat(fd, &status) != 0 || pread(fd, &header, sizeof header, 0) != sizeof header ||
      header.magic != kMagic) {
    return fail(Errc::kInvalidArgument, "it is not a Leasehold segment");
  }
  if (header.format == 0 || header.format > kFormat) {
    return fail(Errc::kInvalidArgument, "it has format {}, and this version reads up to format {}",
                header.format, kFormat);
  }
  if (header.check != header_check(header)) {
    return fail(Errc::kInvalidArgument, "it is damaged: the header's checksum is wrong");
  }
  // One of an earlier format is as long as a later one if its migration was cut short.
  const auto size = static_cast<uint64_t>(status.st_size);
  const uint64_t wanted = header.geometry.total(header.format);
  uint32_t format = header.format;
  while (format < kFormat && size != header.geometry.total(format)) ++format;
  if (header.ever_used() && size != header.geometry.total(format)) {
    return fail(Errc::kInvalidArgument, "it is damaged: it has {} bytes, and its header says {}",
                size, wanted);
  }
  return {};
}

Result<std::shared_ptr<const Reader>> Reader::open(Fd file) {
  Header header{};
  if (const Result<> read = read_header(file.get(), header); !read.ok())
    return fail(Errc::kInvalidArgument, "cannot use the node's segment: {}", read.error().message);
  auto reader = std::make_shared<Reader>();
  reader->geometry_ = header.geometry;
  reader->mapping_ = map_segment(file.get(), header.geometry.total(), PROT_READ);
  if (!reader->mapping_) {
    return fail(Errc::kInvalidArgument, "cannot map the node's segment of {}: {}",
                format_size(header.geometry.total()), errno_text());
  }
  reader->file_ = std::move(file);
  return std::shared_ptr<const Reader>(std::move(reader));
}

// A new process changes the incarnation before it takes the mutex, so the order here matters.
bool Reader::alive(uint64_t incarnation) const {
  const auto* header = reinterpret_cast<const Header*>(base());
  const auto owner =
      static_cast<uint32_t>(__atomic_load_n(&header->liveness.__data.__lock, __ATOMIC_ACQUIRE));
  return (owner & FUTEX_TID_MASK) != 0 && (owner & FUTEX_OWNER_DIED) == 0 &&
         header->incarnation.load(std::memory_order_acquire) == incarnation;
}

void Reader::hide_tables() const {
  const uint64_t start = geometry_.slots_offset(0);
  mprotect(mapping_.get() + start, geometry_.total() - start, PROT_NONE);
  for (uint32_t shard = 0; shard < kShards; ++shard)
    hidden_from_[shard] = geometry_.slots_offset(shard);
}

// A table has no hole below a slot that is in use.
uint32_t Reader::stamp(uint64_t offset) const {
  read_fence();
  const auto shard =
      static_cast<uint32_t>((offset - geometry_.slots_offset(0)) / (geometry_.slots * kSlotSize));
  if (const uint64_t hidden = hidden_from_[shard]; hidden != 0 && offset >= hidden) {
    const uint64_t start = hidden / kPageSize * kPageSize;
    const uint64_t end = round_up(offset + kSlotSize, kPageSize);
    if (mprotect(mapping_.get() + start, end - start, PROT_READ) != 0) {
      uint32_t stamp = UINT32_MAX;  // The process has too many mappings.
      std::ignore = pread(file_.get(), &stamp, sizeof stamp, static_cast<off_t>(offset));
      return stamp;
    }
    hidden_from_[shard] = end;
  }
  return reinterpret_cast<const std::atomic<uint32_t>*>(base() + offset)
      ->load(std::memory_order_acquire);
}

void Unjoin::operator()(std::byte* base) const {
  munmap(base, size);
  joined_extents -= extents;
}

Joined Reader::join(std::span<const Extent> extents) const {
  if (extents.empty() || extents.size() > kMaxJoinedExtents) return nullptr;
  uint64_t size = extents.front().offset % kPageSize;
  for (const Extent& extent : extents) {
    const bool first = &extent == &extents.front();
    if (!first && (extent.offset % kPageSize != 0 || size % kPageSize != 0)) return nullptr;
    size += extent.length;
  }
  Joined joined = reserve_joined(size, extents.size());
  std::byte* next = joined.get();
  for (const Extent& extent : extents) {
    const uint64_t lead = extent.offset % kPageSize;
    if (!joined || mmap(next, lead + extent.length, PROT_READ, MAP_SHARED | MAP_FIXED, file_.get(),
                        static_cast<off_t>(extent.offset - lead)) == MAP_FAILED) {
      return nullptr;
    }
    next += lead + extent.length;
  }
  return joined;
}

}  // namespace leasehold::segment
