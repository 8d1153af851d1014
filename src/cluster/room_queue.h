// Gives out room. Puts that wait are served in order, and any put may pass them if it leaves what
// they have claimed. Repair does not wait here, so what it wants is set aside: a byte for each that
// goes to a put that had to wait, and to any put for as long again as that one waited. No shard may
// be locked by the caller.
//
// Room is promised before it is reserved. A promise evicts nothing, and no other put may take its
// bytes. So a put that every copy has promised room can evict on one and not be refused by the
// next. A question that has been held up waits its turn like any request, and is served with a
// promise. To other puts, those bytes are then as good as being written.
//
// Readers may lease what is only promised. So the bytes are also earmarked for a while after each
// answer that a put may act on, and for as long as it evicts.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <list>

#include "base/checksum.h"
#include "base/prefetch.h"
#include "cluster/earmarks.h"
#include "cluster/room_claim.h"
#include "cluster/room_surveys.h"
#include "cluster/types.h"

namespace leasehold::cluster {

// Reserved room, with the pieces of its value that have come so far.
struct Landing {
  explicit Landing(store::Room reserved) : room(std::move(reserved)) {}

  store::Room room;
  uint64_t size = 0;
  Chunker chunker;
};

// For a put that has no reservation. See UnconfirmedBytes.
struct Unreserved {
  bool may_evict = true;
  bool* must_reserve = nullptr;  // Set if it gets no room, though a reservation might.
  bool spares_jobs = false;      // See store::Effort.
  bool comes_again = false;      // It is sent once more if it gets no room, or can be done without.
};

class RoomQueue {
 public:
  // A reservation that is neither used nor asked for again within `hold` is taken back. A request
  // that waits is told kQueued well before that, so that its client can renew what it has
  // elsewhere. It keeps its place if it is then sent again.
  RoomQueue(store::Store& store, const Clock& clock, Duration hold)
      : store_(store), clock_(clock), hold_(hold), surveys_(store, clock, hold) {}

  // The room reserved for write `id`, or else new room. A repair passes `was_set_aside`. It may use
  // what is set aside, and is told whether that covered it.
  std::optional<store::Room> take(store::Evictor& evictor, uint64_t id, uint64_t size,
                                  const Retention& retention = {}, bool* was_set_aside = nullptr,
                                  Unreserved unreserved = {});
  // No more than this is set aside.
  void set_repair_wants(uint64_t bytes);
  void reserve(store::Evictor& evictor, const wire::Reserve& request, Waiter waiter);
  void cancel(uint64_t id);
  bool holds(uint64_t id);
  bool may_evict_for(uint64_t id);  // It has its room, or would be given it with no more asking.

  // Lends the room of write `id`, if the piece fits and is its first or its next. The borrower owns
  // the memory, so nothing that ends the reservation meanwhile can free it under the copy.
  std::optional<Landing> lend(uint64_t id, uint64_t offset, uint64_t size);
  // Renews the reservation, unless it has ended.
  void give_back(uint64_t id, Landing landing);
  // Ends the reservation only if it holds the whole of that value.
  std::optional<Landing> take_landed(uint64_t id, uint64_t size, uint64_t digest);

  // Call after anything that may have made room. Only one thread at a time waits here for the lock.
  void serve(store::Evictor& evictor);
  // Drops what is overdue, or belongs to a closed connection. The next serve() looks down the
  // whole queue.
  void expire();
  // Takes one step for the first request that needs many victims, and one of a survey, with no
  // lock held. Only one thread may call it.
  void evict_for_waiter(store::Evictor& evictor);
  Earmarks& earmarks() { return earmarks_; }
  size_t waiting() const { return waiting_; }
  // Leaves out those whose room is only being evicted.
  size_t without_room();

  // Such a write evicts only what it needs, or a load would evict what it has just stored.
  std::function<bool(uint64_t id)> is_a_loads = [](uint64_t) { return false; };

 private:
  static constexpr size_t kClaims = 64;  // Only so many at the front of the queue have a say.
  static constexpr int kIdBits = 10;

  // Only evict_for_waiter() serves the last two.
  enum class Stage : uint8_t {
    kWaiting,
    kEvicting,   // It needs more victims than one step allows. Its deadline does not apply.
    kScattered,  // The bytes are there, but in too many pieces.
  };
  struct Request {
    uint64_t id;
    uint64_t size;
    Time deadline;
    Waiter waiter;
    RoomClaim claim;
    Time asked_at;
    uint64_t number = 0;     // They rise along the queue.
    bool only_ask = false;   // It waits for a promise.
    bool answered = false;   // With kQueued. It is then in `answered_`.
    bool reprieved = false;  // Its deadline has been put off.
    Stage stage = Stage::kWaiting;
    store::Effort effort;  // What its last step has left for the next.
    Time began{0};         // When the first of those steps did.
    Time try_at{0};
    Time held_up_since = kNever;  // When it found no room, here or on another copy.
  };
  struct Uncount {
    void operator()(std::atomic<uint32_t>* count) const { --*count; }
  };
  struct Reservation {
    std::unique_ptr<std::atomic<uint32_t>, Uncount> counted_in;
    std::optional<Landing> landing;  // Empty while it is lent.
    Time deadline;
    std::shared_ptr<Outlet> outlet;
  };

  struct Promise {
    uint64_t bytes;
    Time deadline;
    std::shared_ptr<Outlet> awaited_by;  // If it was waited for.
    Time earmarked_until = kNever;       // kNever if it is not earmarked.
    std::shared_ptr<Outlet> asked_by;    // It keeps the same promise of its job's share.
  };

  std::atomic<uint32_t>& reservations_like(uint64_t id) {
    return reservations_by_id_[id * 0x9e3779b97f4a7c15 >> (64 - kIdBits)];
  }
  bool may_hold(uint64_t id) { return holding_ > 0 && reservations_like(id) > 0; }
  // Makes or renews it.
  void promise(uint64_t id, uint64_t size, std::shared_ptr<Outlet> awaited_by = nullptr)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Makes or renews its promise too. False if the bytes are not there.
  bool earmark(uint64_t id, uint64_t size) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void end_earmark(Promise& made);
  bool is_promised(uint64_t id, uint64_t size) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  OpenRoom open_to_others() const;  // Without the promises that were waited for.
  void end_promise(uint64_t id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool leaves_promised(uint64_t size) const;
  bool holds_locked(uint64_t id) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::optional<Landing> borrow(uint64_t id, absl::FunctionRef<bool(const Landing&)> suits)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // False unless the request is in the queue, and was to be sent again.
  bool resume(const wire::Reserve& request, Waiter& waiter) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::list<Request>::iterator dequeue(std::list<Request>::iterator request)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void grant(uint64_t id, store::Room room, const std::shared_ptr<Outlet>& outlet)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Whether what is set aside, and the claims of those that wait before `end`, leave room for a
  // put.
  bool may_pass(std::list<Request>::iterator end, uint64_t size, Obstacle becomes)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Serves it and says so, if it fits and may pass those before it.
  bool try_to_serve(store::Evictor& evictor, std::list<Request>::iterator request)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Hands over the room if there is any, and says so. Otherwise it notes what the try has shown.
  bool conclude(Request& request, std::optional<store::Room> room, store::Effort effort)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void share_with_repair(uint64_t size) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void share_with_repair(const Request& served) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void repay(store::Evictor& evictor, uint64_t taken);
  void answer_question(const wire::Reserve& request, const Waiter& waiter);
  void choose_smaller() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void serve_locked(store::Evictor& evictor) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void recount() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  store::Store& store_;
  Mutex mutex_;
  ForwardTime clock_ ABSL_GUARDED_BY(mutex_);
  Duration hold_;
  RoomSurveys surveys_;
  Earmarks earmarks_{store_};
  // So that a put which has no reservation seldom takes the lock to find that out.
  std::array<std::atomic<uint32_t>, 1U << kIdBits> reservations_by_id_{};
  std::list<Request> queue_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<uint64_t, std::list<Request>::iterator> answered_ ABSL_GUARDED_BY(mutex_);
  // Those behind the first kClaims that are smaller than all before them. They have a say too,
  // since the others may never be served.
  std::vector<std::list<Request>::iterator> smaller_ ABSL_GUARDED_BY(mutex_);
  uint64_t requests_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t reach_ ABSL_GUARDED_BY(mutex_) = kClaims;  // How many the next serve() may pass over.
  absl::flat_hash_map<uint64_t, Reservation> reserved_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<uint64_t, Promise> promises_ ABSL_GUARDED_BY(mutex_);
  uint64_t set_aside_ ABSL_GUARDED_BY(mutex_) = 0;
  Time share_until_ ABSL_GUARDED_BY(mutex_){0};
  // The two sizes, so that the usual case takes no lock.
  alignas(kCacheLine) std::atomic<size_t> waiting_{0};
  std::atomic<size_t> holding_{0};
  std::atomic<Obstacle> least_obstacle_{
      Obstacle::kKeep};                      // No claim holds back a less lasting put.
  std::atomic<bool> about_to_serve_{false};  // A thread waits for the lock, to do that.
  std::atomic<uint64_t> promised_{0};        // The bytes of `promises_`.
  std::atomic<uint64_t> awaited_{0};         // Of those that were waited for.
  std::atomic<uint64_t> repair_wants_{0};
  // The size that the timer evicts for, if any. Other puts must not live on what it frees.
  std::atomic<uint64_t> evicting_for_{0};
  std::atomic<int64_t> debt_{0};  // What they have taken in this step, less what they have evicted.
};

}  // namespace leasehold::cluster
