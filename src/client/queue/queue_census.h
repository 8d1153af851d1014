// Asks every node that is up what it has of a queue.
#pragma once

#include "client/core/call.h"
#include "wire/queue_messages.h"

namespace leasehold::client {

struct Census {
  struct Node {
    uint16_t member;
    Result<QueueStats> stats;
    uint64_t bytes_for_limit = 0;
    uint64_t finished_bytes = 0;
    uint64_t lowest_reserved = wire::kNoStep;
    std::vector<uint64_t> ready_steps;
  };

  Result<> check_whole() const;

  std::vector<Node> nodes;
  bool whole = false;  // Each partition was counted by one of them, and by only one.
  std::vector<std::string> dropped_names;
};

Census take_census(Call& call, const Routes& routes, const wire::Inspect& question,
                   Duration silence_timeout);
// For one who waits for a change, and has taken that many so far.
Duration time_between_censuses(const Routes& routes, int taken);
// Asks until a census is whole, and gives its sum.
Result<QueueStats> whole_census(Core& core, const wire::Inspect& question);

// The bytes of the queue that those members head, by the word of each partition's first copy that
// is not being avoided. One that does not answer counts nothing.
uint64_t bytes_headed_by(Call& call, const Routes& routes, std::string_view queue,
                         std::span<const uint16_t> heads);

}  // namespace leasehold::client
