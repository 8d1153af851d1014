// Finished fibers, kept for the next tasks. To map and unmap a stack costs more than a small get.
//
// Invariant: beyond a few, it keeps only as many as were needed within the last second or two.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "base/clock.h"
#include "rpc/fiber.h"

namespace leasehold::rpc {

class SpareFibers {
 public:
  static constexpr size_t kAlwaysKept = 64;

  size_t size() const { return fibers_.size(); }

  std::unique_ptr<Fiber> take() {  // It may be null.
    if (fibers_.empty()) return nullptr;
    std::unique_ptr<Fiber> fiber = std::move(fibers_.back());
    fibers_.pop_back();
    unneeded_ = std::min(unneeded_, fibers_.size());
    return fiber;
  }

  void keep(std::unique_ptr<Fiber> fiber) {
    if (fibers_.size() < kMostKept) fibers_.push_back(std::move(fiber));
  }

  // Gives when to call it again.
  Time trim(Time now) {
    if (fibers_.size() > kAlwaysKept && now >= trim_at_) {
      fibers_.resize(std::max(fibers_.size() - unneeded_, kAlwaysKept));
      unneeded_ = fibers_.size();
      trim_at_ = now + 1s;
    }
    return fibers_.size() > kAlwaysKept ? trim_at_ : kNever;
  }

 private:
  static constexpr size_t kMostKept = 4096;  // Each takes two of the process's mappings.

  std::vector<std::unique_ptr<Fiber>> fibers_;
  size_t unneeded_ = 0;  // The fewest that it has had since the last trim.
  Time trim_at_{0};
};

}  // namespace leasehold::rpc
