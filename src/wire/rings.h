// Two byte queues in memory that one client shares with its node: requests one way, replies the
// other. The request ring is also the client's staging area for puts.
//
// Each side keeps its own positions privately and checks the other's, so a client that scribbles
// on the memory harms only its own connection.
//
// A writer that finds its ring empty goes back to the start, so a ring takes only as much memory as
// its longest backlog.
#pragma once

#include <sys/uio.h>

#include <atomic>
#include <optional>

#include "base/fd.h"
#include "leasehold/result.h"
#include "leasehold/types.h"

namespace leasehold::wire {

enum class Side : uint8_t { kClient, kNode };

class Rings {
 public:
  static constexpr uint64_t kRequestBytes = 4 * 1024 * 1024;  // Most batches fit whole.
  static constexpr uint64_t kReplyBytes = 64 * 1024;

  // The file is sealed, so that neither side can shrink it under the other.
  static Result<Fd> create();
  static Result<Rings> map(const Fd& file, Side side);

  // These give nothing if the other side has broken the rules.
  std::optional<size_t> write(std::span<const iovec> parts);
  std::optional<Bytes> peek();
  void consume(size_t size);
  // Lets the caller fill the outgoing ring itself. The next write() publishes what it adds.
  MutableBytes room(size_t wanted);
  void add(size_t size) { written_ += size; }

  // Asks to be woken for input, for room, or both. False if that is there already.
  bool prepare_to_sleep(bool for_input, bool for_room);
  void cancel_sleep();
  // Whether the last write or consume calls for waking the other side. True once for each sleep.
  bool take_wake_up() { return std::exchange(must_wake_, false); }

  // Gives back the pages of the outgoing ring, if it is empty.
  void trim();

 private:
  struct Shared;
  struct Ring {
    std::byte* data = nullptr;
    uint64_t capacity = 0;
    std::atomic<uint64_t>* written = nullptr;
    std::atomic<uint64_t>* origin = nullptr;  // The position of the byte at the ring's start.
    std::atomic<uint64_t>* consumed = nullptr;
  };

  void notice_sleeper();
  void rewind_if_empty();

  Side side_ = Side::kClient;
  Mapping mapping_;
  Ring out_;
  Ring in_;
  std::atomic<uint32_t>* own_sleep_ = nullptr;
  std::atomic<uint32_t>* other_sleep_ = nullptr;
  uint64_t written_ = 0;
  uint64_t published_ = 0;
  uint64_t origin_ = 0;
  uint64_t consumed_ = 0;
  uint64_t next_at_ = 0;         // Where in the incoming ring that lay at the last look.
  uint64_t known_consumed_ = 0;  // By the other side.
  uint64_t trimmed_at_ = 0;
  bool must_wake_ = false;
};

}  // namespace leasehold::wire
