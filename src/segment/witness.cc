#include "segment/witness.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <tuple>

namespace leasehold::segment {
namespace {

// A copy of a segment has its id, and another device or inode.
std::string witness_path(const Fd& segment) {
  struct stat status {};
  uint64_t node_id = 0;
  fstat(segment.get(), &status);
  std::ignore = pread(segment.get(), &node_id, sizeof node_id, offsetof(Header, node_id));
  return fmt::format("/dev/shm/leasehold-sums-{:016x}-{:x}-{:x}", node_id, status.st_dev,
                     status.st_ino);
}

Fd open_own_witness(const Fd& segment, int flags) {
  Fd file(::open(witness_path(segment).c_str(), flags | O_CLOEXEC | O_NOFOLLOW, 0600));
  struct stat status {};
  return fstat(file.get(), &status) == 0 && status.st_uid == geteuid() ? std::move(file) : Fd();
}

}  // namespace

bool Witness::has_seen_all(const Fd& segment, const Header& header) {
  Page page{};
  return pread(open_own_witness(segment, O_RDONLY).get(), &page, sizeof page, 0) == sizeof page &&
         page.boots >= header.boots && std::ranges::all_of(page.sums, &SealSum::is_known);
}

void Witness::open(const Fd& segment, const Header& header) {
  const Fd file = open_own_witness(segment, O_CREAT | O_RDWR);
  if (!file || posix_fallocate(file.get(), 0, sizeof(Page)) != 0) return;
  page_ = map_memory(sizeof(Page), PROT_READ | PROT_WRITE, MAP_SHARED, file.get());
  if (!page_) return;
  // Some process has run on the segment without this page.
  if (header.boots > page().boots + 1) {
    for (SealSum& sum : page().sums) sum.forget();
  }
  page().boots = header.boots;
}

void Witness::remove(const Fd& segment) { unlink(witness_path(segment).c_str()); }

}  // namespace leasehold::segment
