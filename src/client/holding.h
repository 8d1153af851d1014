// The reader's side of one lease.
//
// Invariant: its deadline is counted on this machine's clock from before the request was sent, so
// it ends before the node's does. Its token is released at most once, after it was asked for and
// nothing pins it any more.
#pragma once

#include "client/call.h"

namespace leasehold::client {

class Holding {
 public:
  Holding(Core& core, Endpoint& endpoint, const Stream& stream, wire::Grant granted, Time asked_at);
  Holding(const Holding&) = delete;
  Holding& operator=(const Holding&) = delete;
  ~Holding();

  wire::TokenBytes token() const;
  Duration remaining() const;
  Time renew_at() const;
  // Whether the lease has been in force from its grant until `now`.
  Result<> check(Time now) const;
  Result<> renew(Call& call);
  // Takes the token that a renewal of `old` gave, and gives whichever is now spare.
  wire::TokenBytes replace(const wire::TokenBytes& old, const wire::TokenBytes& fresh,
                           Time asked_at);

  // Lets the client's later lookups of this key know of the lease, and of its read.
  void count_under(std::string_view looked_up, uint64_t hash, Time now);
  // Ranges that run on from the start to the end add up to one whole read.
  void note_read(uint64_t offset, uint64_t size);
  bool whole_read() const;
  void forget_read();

  // While pinned, the lease is renewed, and its release waits.
  void pin();
  void unpin();
  // Gives the release to send, if it is due now.
  std::optional<wire::Release> end();
  // The release of a lease that has been read whole, if that is its token. It does not end it.
  std::optional<wire::Release> release_by(const wire::TokenBytes& token);
  void release();
  void abandon();

  Core& core;
  Endpoint& endpoint;
  const uint64_t incarnation;
  const std::shared_ptr<const segment::Reader> segment;  // Null over TCP.
  std::string inline_value;  // Until the get that asked for it has read it.
  const wire::Grant grant;
  // Set for a lease that the program holds.
  std::shared_ptr<Core> owner;
  std::string key;  // Set if the object is large enough to mirror.

 private:
  wire::Release release_of(const wire::TokenBytes& token, bool verified) const;
  wire::Release log_release(Time deadline) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::optional<wire::Release> take_release() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable Mutex mutex_;
  wire::TokenBytes token_ ABSL_GUARDED_BY(mutex_);
  std::atomic<int64_t> deadline_;
  uint64_t verified_to_ ABSL_GUARDED_BY(mutex_) = 0;
  ReadLog::Entry logged_ ABSL_GUARDED_BY(mutex_);
  int pins_ ABSL_GUARDED_BY(mutex_) = 0;
  bool whole_read_ ABSL_GUARDED_BY(mutex_) = false;
  bool ended_ ABSL_GUARDED_BY(mutex_) = false;
  bool gone_ ABSL_GUARDED_BY(mutex_) = false;  // Released, or abandoned.
  std::mutex pinning_;                         // Keeps the janitor's set in step with pins_.
};

// Ends each, with one message for each node.
void release_all(Core& core, std::span<Holding* const> holdings);

class Pin {
 public:
  explicit Pin(Holding& holding) : holding_(&holding) { holding.pin(); }
  Pin(Pin&& other) noexcept : holding_(std::exchange(other.holding_, nullptr)) {}
  Pin& operator=(Pin&&) = delete;
  ~Pin() {
    if (holding_ != nullptr) holding_->unpin();
  }

 private:
  Holding* holding_;
};

}  // namespace leasehold::client
