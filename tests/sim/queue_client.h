// A writer and taker that keeps the rules of src/client/queue_*.cc, and records what it is told.
#pragma once

#include "caller.h"
#include "queue_history.h"
#include "wire/queue_messages.h"

namespace leasehold::sim {

class QueueClient {
 public:
  static constexpr std::string_view kQueue = "q";

  QueueClient(Fleet& fleet, QueueHistory& history, int host)
      : fleet_(fleet), world_(fleet.world), history_(history), host_(host), caller_(fleet, host) {}

  Task<> put(size_t size, bool stale);
  // Takes from that node and its leads. A reliable taker finishes all that it gets. Another may
  // stall, hand items back or crash.
  Task<> take(size_t node, Duration wait, bool reliable);

 private:
  struct Leased {
    uint64_t value;
    std::string key;
    wire::Held lease;
    Handout* handout;
  };

  uint64_t next_id() { return uint64_t{1'000'000} * host_ + ++ids_; }
  Task<> pause();
  std::optional<size_t> head_of(PartitionId partition) const;
  template <typename Write>
  Task<Reply> attempt(Write& write, const std::string& value);
  Task<std::vector<wire::Lead>> ask(size_t node, wire::Take take, std::vector<Leased>& leased);
  Task<> finish(Leased leased);
  Task<> hold(Leased leased, Duration time);

  Fleet& fleet_;
  World& world_;
  QueueHistory& history_;
  int host_;
  Caller caller_;
  uint64_t ids_ = 0;
};

}  // namespace leasehold::sim
