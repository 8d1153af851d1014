// For tests only: shows every state in which a kill could leave one shard.
#pragma once

#include <gtest/gtest.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <functional>

#include "segment/memory.h"
#include "store/node_state.h"

namespace leasehold::store {

// The front of each of a shard's parts, and of the arena, at one instant.
class Remains {
 public:
  Remains(const segment::Memory& memory, uint32_t shard) {
    const segment::Geometry& geometry = memory.geometry();
    const uint64_t marks =
        segment::kStateOffset + offsetof(NodeState, shards) + shard * sizeof(ShardState);
    for (const Extent part : {Extent{marks, sizeof(ShardState)},
                              {segment::kStateOffset + offsetof(NodeState, damaged) + shard, 1},
                              {geometry.arena_offset(), std::min(geometry.memory, 64 * kKiB)},
                              {geometry.slots_offset(shard), 256 * sizeof(Slot)},
                              {geometry.seals_offset(shard), 256 * segment::kSealSize},
                              {geometry.heap_offset(shard), 16 * kKiB}}) {
      parts_.emplace_back(part.offset, std::string(memory.at<char>(part.offset), part.length));
    }
  }

  bool same_as(const segment::Memory& memory) const {
    return std::all_of(parts_.begin(), parts_.end(), [&](const auto& part) {
      return std::memcmp(memory.at<char>(part.first), part.second.data(), part.second.size()) == 0;
    });
  }
  void copy_to(const segment::Memory& memory) const {
    for (const auto& [offset, bytes] : parts_) bytes.copy(memory.at<char>(offset), bytes.size());
  }

 private:
  std::vector<std::pair<uint64_t, std::string>> parts_;
};

// Steps a child through `work`, and calls `check` after each instruction that changes the shard.
// `memory` must be shared with a child.
inline void kill_at_each_instruction(const segment::Memory& memory, uint32_t shard,
                                     const std::function<void()>& work,
                                     const std::function<void(const Remains&)>& check) {
  constexpr int kMaxSteps = 5'000'000;
  Remains remains(memory, shard);
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  if (child == 0) {
    if (ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) != 0 || raise(SIGSTOP) != 0) _exit(1);
    work();
    _exit(0);
  }
  int status = 0;
  for (int steps = 0; waitpid(child, &status, 0) == child && WIFSTOPPED(status); ++steps) {
    if (!remains.same_as(memory)) {
      remains = Remains(memory, shard);
      check(remains);
    }
    if (steps == kMaxSteps || testing::Test::HasFailure()) kill(child, SIGKILL);
    ptrace(PTRACE_SINGLESTEP, child, nullptr, nullptr);
  }
  EXPECT_EQ(status, 0) << "the child failed, or could not be traced";
}

}  // namespace leasehold::store
