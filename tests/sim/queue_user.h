// A program that writes and takes through the real queue, and records what it is told. Call its
// methods on its threads or tasks, and make one take at a time.
#pragma once

#include "program.h"
#include "queue_history.h"

namespace leasehold::sim {

class QueueUser final : private Wiretap {
 public:
  QueueUser(Fleet& fleet, QueueHistory& history, int host, bool calm);

  void put(size_t count);
  // One that is not `reliable` also stalls, hands items back and forgets them. Some takes leave
  // the fetch and the done to a share.
  void take(Duration wait, bool reliable);

  Program& program() { return program_; }

 private:
  using Writes = std::map<std::string, std::map<uint64_t, Doubt>>;  // By key and id.

  template <typename Write>
  static Doubt& doubt_of(Writes& writes, const Request& request);
  static bool in_doubt(Writes& writes, const std::string& key);

  void sent(const Request& request) override;
  void heard(const Request& request, const wire::Frame& reply) override;
  ItemHistory& item_under(const std::string& key);
  void check_bytes(const TakenItem& taken);
  std::vector<Handout*> handouts_of(const Batch& batch, uint64_t min_step);
  void fetch(const Share& share, std::span<Handout* const> handouts);

  Fleet& fleet_;
  World& world_;
  QueueHistory& history_;
  Program program_;
  uint64_t values_ = 0;
  Writes puts_;
  Writes finishes_;
  std::vector<Handout*> delivered_;  // To the present take.
};

}  // namespace leasehold::sim
