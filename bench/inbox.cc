#include "bench/inbox.h"

#include <cstring>

#include "base/units.h"

namespace leasehold::bench {

void Inbox::push(const Stored& stored) {
  const uint64_t cells = 1 + divide_up(stored.keys.size(), kCellText);
  const uint64_t first = pushed_.fetch_add(cells);
  while (first + cells - taken_.load() > kCells) wait_until(boot_time() + 1ms);
  std::memcpy(cell(first).text.data(), &stored, sizeof stored);
  for (uint64_t n = 1; n < cells; ++n)
    stored.keys.copy(cell(first + n).text.data(), kCellText, (n - 1) * kCellText);
  cell(first).filled = first + 1;
}

bool Inbox::pop(Stored& stored, std::string& keys) {
  uint64_t next = taken_.load();
  if (cell(next).filled != next + 1) return false;
  std::memcpy(static_cast<void*>(&stored), cell(next++).text.data(), sizeof stored);
  for (keys.clear(); keys.size() < stored.keys.size();)
    keys.append(cell(next++).text.data(), std::min(kCellText, stored.keys.size() - keys.size()));
  stored.keys = keys;
  taken_ = next;
  return true;
}

}  // namespace leasehold::bench
