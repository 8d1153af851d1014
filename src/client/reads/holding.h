// The reader's side of one lease.
//
// Invariant: its deadline is counted on this machine's clock from before the request was sent, so
// it ends before the node's does. Its token is released at most once, after it was asked for and
// nothing pins it any more. A lease on a `reads` object is renewed from its grant until it ends or
// is handed to a caller, and only then is it claimed.
#pragma once

#include "client/core/call.h"
#include "client/reads/counted_read.h"
#include "client/reads/counts.h"

namespace leasehold::client {

// The mapping that a lease reads through. Its Endpoint keeps that only while the node lives, so a
// lease that the program has yet to drop holds none of a dead node's memory.
class SegmentRef {
 public:
  explicit SegmentRef(const std::shared_ptr<const segment::Reader>& segment)
      : segment_(segment), is_local_(segment != nullptr) {}

  explicit operator bool() const { return is_local_; }  // False over TCP.
  // Null over TCP, or once that process has ended.
  std::shared_ptr<const segment::Reader> if_alive(uint64_t incarnation) const {
    std::shared_ptr<const segment::Reader> segment = segment_.lock();
    if (segment && !segment->alive(incarnation)) segment.reset();
    return segment;
  }

 private:
  std::weak_ptr<const segment::Reader> segment_;
  bool is_local_;
};

class Holding : public std::enable_shared_from_this<Holding> {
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
  Time granted_at() const { return granted_at_; }
  Result<> renew(Call& call);
  // Takes the token that a renewal of `old` gave, and adds to `due` what its node must be told.
  void replace(const wire::TokenBytes& old, const wire::TokenBytes& fresh, Time asked_at,
               rpc::Releases::List& due);

  // For a `reads` object, as its grant comes.
  void count_under(std::string_view looked_up);
  wire::TokenBytes show_token();  // To the program.
  // Gives the claim to send, if there is one.
  std::optional<wire::Release> hand_over();
  // Ranges that cover the value, in any order, add up to one whole read. See CountedRead.
  void note_read(const Runs& runs);
  CountedRead::Offer offer_read(const Runs& runs);  // The lease must be pinned until it is settled.
  void settle_offer(CountedRead::Offer offer, bool delivered);
  void begin_view();
  void note_check(bool passed);
  bool whole_read() const;
  void forget_read();

  // While pinned, the lease is renewed, and its release waits.
  void pin();
  void unpin();
  // Gives the release to send, if it is due now. A whole read adds a count instead, which waits
  // only for offers.
  std::optional<wire::Release> end();
  // For a token that the program was shown. It counts a whole read, and ends the lease unless the
  // program has renewed that since. False if the token is yet to be sent.
  bool release_by(const wire::TokenBytes& shown);
  // Each count that one of the above has added is given once, to be awaited.
  std::optional<Counts::Ticket> take_count();
  // Sends what one of the above has given, and awaits what it has added.
  void send(const std::optional<wire::Release>& release);
  void release();
  void drop();             // Like release(), but the count waits for the pins too.
  bool is_ending() const;  // It has been released or dropped, and waits for its pins.
  ReadOutcome outcome() const;
  // The same, once any count that another thread is waiting for has had its answer.
  ReadOutcome final_outcome() const;
  // kLeaseInvalid if the read came too late. An error with kReadUnconfirmed has yet to be given its
  // value.
  Result<> result_of_count() const;
  void abandon();

  Core& core;
  Endpoint& endpoint;
  const uint64_t incarnation;
  const SegmentRef segment;
  const wire::Grant grant;
  // Set for a lease that the program holds.
  std::shared_ptr<Core> owner;
  bool holder_offers_reads = false;  // A binding, which may yet fail to pass their bytes on.
  // Its caller goes on as if the read had counted unless it hears otherwise, as that of a get does.
  std::atomic<bool> counts_as_a_get{false};
  std::atomic<bool> was_viewed{false};
  std::atomic<bool> was_mapped{false};     // By a view, whose bytes are then the node's own.
  std::atomic<bool> renewal_asked{false};  // By the janitor, which then knows it until its end.
  uint64_t key_hash = 0;                   // Set if it came from a lookup.
  std::string key;                         // Set if the object has `reads`, or is worth mirroring.
  std::shared_ptr<const Holding> twin;     // Whose count stands for this read too.

 private:
  enum class Stage : uint8_t {
    kHeld,
    kDropped,   // It waits for its pins.
    kReleased,  // The same, but its count does not.
    kGone,      // Released, or abandoned.
  };

  std::optional<wire::Release> end_as(Stage stage);
  bool add_count(bool verified, bool keep_lease = false) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void take_back_if_due() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void queue_count(bool verified, Claim claim, uint32_t reads_left, bool keep_lease)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::optional<wire::Release> take_release() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::optional<wire::Release> last_claim() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool spend_if_due() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::optional<wire::Release> drop_pin();
  std::optional<wire::Release> arrive();
  std::shared_ptr<const Counts::Fate> fate() const;

  const Time granted_at_;
  std::atomic<int64_t> deadline_;        // 0 once it has gone.
  std::atomic<bool> on_its_way_{false};  // To a caller. One of the pins is then for that.
  mutable Mutex mutex_;
  wire::TokenBytes token_ ABSL_GUARDED_BY(mutex_);
  std::vector<wire::TokenBytes> shown_ ABSL_GUARDED_BY(mutex_);  // Oldest first.
  size_t shown_before_renewal_ ABSL_GUARDED_BY(mutex_) = 0;      // The last that the program made.
  Time expires_at_ ABSL_GUARDED_BY(mutex_){deadline_.load()};    // Even once it has gone.
  Stage stage_ ABSL_GUARDED_BY(mutex_) = Stage::kHeld;
  int pins_ ABSL_GUARDED_BY(mutex_) = 0;
  CountedRead read_ ABSL_GUARDED_BY(mutex_);  // It stays unread unless the object has `reads`.
  std::optional<Counts::Ticket> added_ ABSL_GUARDED_BY(mutex_);
  bool was_dropped_ ABSL_GUARDED_BY(mutex_) = false;  // And never released.
  std::shared_ptr<Counts::Fate> fate_ ABSL_GUARDED_BY(mutex_);
  std::mutex pinning_;  // Keeps the janitor's set in step with pins_.
};

// A call that names a key twice is one reader. This leaves one read of each version to count,
// among all that the call has made so far.
void join_twins(std::span<const std::shared_ptr<Holding>> reads);
// These send one message to each node.
void release_all(Core& core, std::span<Holding* const> holdings);
void hand_over_all(Core& core, std::span<Holding* const> holdings);

// It keeps a holding that is shared. Any other must outlive it.
class Pin {
 public:
  explicit Pin(Holding& holding) : owned_(holding.weak_from_this().lock()), holding_(&holding) {
    holding.pin();
  }
  Pin(Pin&& other) noexcept
      : owned_(std::move(other.owned_)), holding_(std::exchange(other.holding_, nullptr)) {}
  Pin& operator=(Pin&&) = delete;
  ~Pin() {
    if (holding_ != nullptr) holding_->unpin();
  }

 private:
  std::shared_ptr<Holding> owned_;
  Holding* holding_;
};

}  // namespace leasehold::client
