// Errors are return values. A failure is never reported as a miss.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <utility>
#include <variant>

namespace leasehold {

enum class Errc : uint8_t {
  kFull,             // No room, and nothing was stored. The message says what holds the memory.
  kLeaseInvalid,     // The lease ended, or its node did. Discard what was read under it.
  kUnavailable,      // No answer in time. A write may or may not have happened.
  kInvalidArgument,  // The call can never succeed as made.
  kUnauthorized,     // The two ends do not hold the same secret.
  kInterrupted,      // ClientOptions::interrupted said stop. A write may or may not have happened.
};

// The cause of an error, for programs. The message is for people, and its words may change.
// The numbers travel between nodes and clients, so a new one goes at the end of its group.
enum class Reason : uint8_t {
  kOther = 0,
  // With kFull:
  kMemory = 1,  // Objects that cannot be evicted take the node's memory.
  kNoPlace,     // The bytes are there, but promised or scattered, or the object table is full.
  kJobLimit,    // The key's job is at its limit.
  kQueueLimit,  // The queue is at its limit.
  kSpilt,       // Another node may suit a placed put better. No program is given this.
  // With kUnavailable:
  kNothingListens = 32,  // The connection was refused.
  kAnotherNode,          // The address now belongs to another node or process.
  kNeverSent,            // The time ran out before the request had left.
  kMalformedReply,
  kBusy,             // The node answered, and did nothing.
  kMoved,            // The node no longer serves the key's partition.
  kNoCompleteCopy,   // Every complete copy of the key's partition is down.
  kUnconfirmed,      // The write may be on too few copies.
  kForgotten,        // The nodes can no longer tell whether the write happened.
  kOnlyCopyDown,     // The value has `copies` of 1, and its node is down. It may come back.
  kLost,             // It had, and its node has been given up. It will not come back.
  kReadUnconfirmed,  // The read of a `reads` object may have counted. Error::read has its value.
  // With kInvalidArgument:
  kDrainUndone = 64,
  kOtherReaders,  // Other nodes may have items with other readers. No program is given this.
};

// Verified bytes that the nodes may no longer have, and that another reader may have too.
struct UnconfirmedRead {
  uint64_t size = 0;
  std::string value;  // Empty if the get has filled a buffer of the caller's.
};

struct Error {
  Errc code;
  std::string message;
  Reason reason = Reason::kOther;
  std::shared_ptr<UnconfirmedRead> read{};  // Only with kReadUnconfirmed.
};

// A value or an Error. Asking for the one that is absent throws std::bad_variant_access.
template <typename T = std::monostate>
class [[nodiscard]] Result {
 public:
  Result() = default;
  Result(T value) : state_(std::in_place_index<0>, std::move(value)) {}
  Result(Error error) : state_(std::in_place_index<1>, std::move(error)) {}

  bool ok() const { return state_.index() == 0; }
  const Error& error() const { return std::get<1>(state_); }

  T& operator*() & { return std::get<0>(state_); }
  const T& operator*() const& { return std::get<0>(state_); }
  T&& operator*() && { return std::get<0>(std::move(state_)); }
  T* operator->() { return &std::get<0>(state_); }
  const T* operator->() const { return &std::get<0>(state_); }

 private:
  std::variant<T, Error> state_;
};

}  // namespace leasehold
