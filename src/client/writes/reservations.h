// The room that one call holds on nodes, for puts that it has yet to finish.
//
// Invariant: a put waits at a copy only while all the room that it holds is on earlier members, and
// no other put of its call holds any. So two calls cannot block each other.
//
// Taking room evicts. So a put takes none unless every copy has just promised it bytes and a slot.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/core/call.h"
#include "client/core/router.h"

namespace leasehold::client {

class Reservations {
 public:
  using Members = absl::InlinedVector<uint16_t, 4>;

  struct Put {
    size_t item = 0;
    uint64_t id = 0;
    uint64_t size = 0;
    PartitionId partition = 0;
    std::string_view key;
    uint32_t reads = 0;
    bool if_absent = false;  // Its key is looked for after its bytes are promised.
    Spill spill;
  };

  // If `tentative`, a put that finds no room will be tried again.
  Reservations(Call& call, const Routes& routes, bool tentative)
      : call_(call), routes_(routes), tentative_(tentative) {}

  bool empty() const { return held_.empty(); }
  // Call only if it is empty. It may wait until `until`.
  Result<> reserve(const Put& put, Time until) { return reserve(call_, put, until); }
  // Reserves beside the others, if the room is there at once and the call holds little so far.
  bool add(const Put& put);
  // Whether every copy could give it room now. Call only if it is empty, which it stays.
  bool would_fit(const Put& put);
  // Gives back the room of the items that were not stored, and forgets the rest.
  void end(absl::FunctionRef<bool(size_t item)> stored);

 private:
  struct Held {
    Put put;
    uint16_t member = 0;
  };

  struct Promises {
    Members refused;
    bool needs_no_room = false;
  };

  Result<> reserve(Call& call, const Put& put, Time until);
  Result<Promises> ask_for_promises(Call& call, const Put& put, Time until, const Members& members);
  Result<> await_promise(Call& call, const Put& put, Time until, Time met_full, Members& awaited,
                         Duration& patience);
  Result<bool> take_room(Call& call, const Members& members, const wire::Reserve& request);
  // False if the put needs no room.
  Result<bool> ask_for_slot(Call& call, const Put& put, Time until, uint16_t member);
  void hold(const Put& put, uint16_t member);
  void give_back(absl::FunctionRef<bool(const Held&)> chosen);

  Call& call_;
  const Routes& routes_;
  bool tentative_;
  std::vector<Held> held_;
};

}  // namespace leasehold::client
