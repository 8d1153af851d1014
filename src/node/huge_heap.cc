#include "node/huge_heap.h"

#include <malloc.h>
#include <sys/mman.h>

#include <array>
#include <memory>

#include "segment/segment.h"

namespace leasehold::node {
namespace {

using segment::kHugePage;

constexpr size_t kHeap = 8 * kHugePage;
constexpr size_t kBlock = 64 * kKiB;  // Too small for malloc to map it apart.

using Block = std::unique_ptr<std::array<std::byte, kBlock>>;

uintptr_t address_of(const Block& block) { return reinterpret_cast<uintptr_t>(block.get()); }

}  // namespace

// The blocks at either end stay, untouched, so that malloc neither starts there nor trims the heap.
void prepare_huge_heap() {
  mallopt(M_ARENA_MAX, 1);  // NOLINT(concurrency-mt-unsafe)
  static std::array<Block, (kHeap + kHugePage) / kBlock + 2> blocks;
  for (Block& block : blocks) block = std::make_unique_for_overwrite<Block::element_type>();
  const uintptr_t end = address_of(blocks.back()) / kHugePage * kHugePage;
  const uintptr_t start = end - kHeap;
  void* const heap = reinterpret_cast<void*>(start);  // NOLINT(performance-no-int-to-ptr)
  if (madvise(heap, kHeap, MADV_HUGEPAGE) == 0) madvise(heap, kHeap, segment::kMadviseCollapse);
  for (Block& block : blocks) {
    if (address_of(block) >= start && address_of(block) < end) block.reset();
  }
}

}  // namespace leasehold::node
