// Brings pieces to this host's node. Hosts that want a piece at about the same time pass it on to
// each other, as its object's node directs, so that no link carries much more than the others.
#pragma once

#include <absl/functional/function_ref.h>

#include <list>

#include "client/mirrors/home.h"

namespace leasehold::client {

// One is shared by the helpers of a call.
class Swarm {
 public:
  // `offers` is whether this host may be asked to pass pieces on.
  explicit Swarm(bool offers = true) : offers_(offers) {}

  // Fetches a piece that the caller has claimed into `bytes`, and ends the claim. Gives whether the
  // mirror was stored.
  Result<bool> fetch(Call& call, const Home& home, Piece& piece, MutableBytes bytes);
  // How long another node gets to deliver a piece, judging by how long they have taken.
  Duration silence_timeout() const;

 private:
  // Runs `transfer` once few enough others are running, unless the call ends first.
  Result<> in_turn(Call& call, uint64_t bytes, absl::FunctionRef<Result<>()> transfer);
  bool read_feeder(Call& call, NodeId feeder, Piece& piece, MutableBytes bytes);
  void note_time(Duration taken);

  bool offers_;
  int transfers_ = 0;
  double most_transfers_ = 8;
  std::list<rpc::Task*> queue_;
  Duration usual_time_ = 500ms;
};

}  // namespace leasehold::client
