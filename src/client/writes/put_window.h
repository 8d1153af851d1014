// A window of puts: their values, and the room that large or waiting ones reserve first.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/writes/depositor.h"
#include "client/writes/reservations.h"
#include "client/writes/window.h"

namespace leasehold::client {

class PutWindow final : public WriteWindow {
 public:
  // write.h explains these.
  struct Terms {
    bool keys_are_new = false;
    bool tentative = false;
    Time send_by = kNever;
    Spill spill;
    Reading reading = Reading::kLatest;
    std::span<const wire::Deliveries> deliveries;
  };

  PutWindow(Call& call, Keys keys, std::span<const PutItem> items, Results results,
            const Terms& terms);

 private:
  struct Need {
    uint64_t size = 0;
    bool reserves = false;
    Time own_room_by{0};
    Depositor::Lane* lane = nullptr;  // In its first attempt.
  };

  // What one attempt has yet to send.
  struct Unsent {
    const Routes& routes;
    Round unreserved;
    Round reserved;  // The group: puts that have room, and will travel together.
    Reservations rooms;
    std::optional<Depositor> depositor;
  };

  Result<> check(size_t i) const override;
  void send(const Routes& routes) override;
  void add_to_burst(size_t i, Unsent& unsent);
  void plan_deposit(size_t i, Unsent& unsent);
  void end_deposits(Depositor& depositor);
  uint64_t value_size(size_t i) const override { return needs_[i].size; }
  bool is_upload(size_t i) const override;
  bool emit(size_t i, uint32_t id, Stream& stream) override;
  void emit_request(size_t i, uint32_t id, Stream& stream);
  uint64_t ticks_for_floor(const Stream& stream);
  void on_setback(size_t i, const Reply& reply, const wire::Outcome& outcome) override;

  Time wait_ends(size_t i) const { return call_.started() + items_[i].options.wait; }
  bool may_be_crowded_out(size_t i) const { return crowded_out_ != nullptr && !needs_[i].reserves; }
  void reserve_and_route(size_t i, Unsent& unsent);
  void retry_without_room(size_t i, Unsent& unsent);
  void queue_beside_others(const Reservations::Put& put, Unsent& unsent);
  void send_alone(const Reservations::Put& put, Unsent& unsent);
  void begin_group(const Reservations::Put& put, Unsent& unsent);
  void send_reserved(Unsent& unsent);
  void end_group(Unsent& unsent);
  void send_unreserved(Unsent& unsent);
  void ahead_of_reserved(Unsent& unsent, absl::FunctionRef<void()> step);
  bool is_present(size_t i);
  bool wait_for_room(Reservations& rooms, const Reservations::Put& put);

  const std::span<const PutItem> items_;
  const Terms terms_;
  absl::InlinedVector<Need, 1> needs_;
  absl::flat_hash_map<uint64_t, uint64_t> first_ticks_;  // By incarnation, in this attempt.
  // A burst is the unreserved puts that travel together. A node that must evict takes only so many
  // at once, so it is halved if one is turned back. One that is turned back alone reserves.
  size_t burst_ = 0;
  size_t most_in_burst_ = SIZE_MAX;
  std::vector<size_t>* crowded_out_ = nullptr;  // Set while puts go ahead of some that hold room.
};

}  // namespace leasehold::client
