// A writer's turn to count a whole queue and add to it. See queue/turns.h.
#pragma once

#include <functional>

#include "client/core/call.h"
#include "wire/queue_messages.h"

namespace leasehold::client {

class Turn {
 public:
  struct Wanted {
    uint64_t items = 0;     // Under `max_items`.
    uint64_t bytes = 0;     // Under `limit`.
    uint64_t sends = 0;     // About how many bytes it will store in its turn.
    wire::AssemblyId item;  // If it has a name.
    bool is_placed = false;

    bool operator==(const Wanted&) const = default;
  };

  // `wait` counts from the start of the call.
  Turn(Call& call, std::string_view queue, const QueueOptions& options, Duration wait)
      : call_(call), queue_(queue), options_(options), gives_up_(call.started() + wait) {}
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;
  ~Turn() { end(); }

  // Gives how many items there are places for, once it has the turn and what it wants is free.
  // While it cannot have that, it asks `is_still_wanted` now and then, and gives 0 if not.
  Result<uint64_t> await(const Wanted& wanted,
                         const std::function<Result<bool>()>& is_still_wanted = {});
  // Its put has found no room, and will wait that long. If the turn has passed, it awaits another.
  Result<> keep_through(Duration wait, uint64_t items);
  // Whether no other writer can have had a turn since it counted.
  bool end();

 private:
  Maybe<uint64_t> attempt(const Routes& routes);
  Result<wire::TurnState> say(wire::Turn::Kind kind, Duration longer = 0s);

  Call& call_;
  std::string_view queue_;
  const QueueOptions& options_;
  const Time gives_up_;
  Endpoint* line_ = nullptr;  // While it may have the turn.
  uint64_t id_ = 0;
  Wanted wanted_;
  int counts_ = 0;  // In this turn.
};

}  // namespace leasehold::client
