// The two hosts that this one reads a set's shards from, as they are written.
//
// The hosts that were waiting for the same bytes form two binary trees, one for even shards and one
// for odd. Each host has two children in one tree and none in the other, so it sends what it
// receives, steadily and on the same few connections. It is only the first choice: a parent that is
// late is left alone for a while, and the swarm gives what it does not.
#pragma once

#include <set>

#include "client/home.h"

namespace leasehold::weights {

// One is shared by the helpers of a call.
class Parents {
 public:
  // Takes the hosts whose nodes have a claim on `roll` for the trees, if `home` is among them.
  void find(client::Call& call, const client::Endpoint& home, const wire::PieceId& roll);

  // Whether the piece of that shard came from its parent. It gives up at `until`.
  bool read(client::Call& call, size_t shard, client::Piece& piece, MutableBytes bytes, Time until);

  int fed = 0, misses = 0;

 private:
  struct Parent {
    client::Endpoint* node = nullptr;  // Null for a root.
    Time late_at{0};
    size_t reading = 0;
    std::set<std::pair<size_t, rpc::Task*>> queue;  // By shard.

    bool usable(Time now) const;
    std::shared_ptr<client::Holding> await(client::Call& call, client::Piece& piece,
                                           Time until) const;
    bool take_turn(client::Call& call, size_t shard, Time until);
    void wake_next();
  };

  std::array<Parent, 2> parents_;
};

}  // namespace leasehold::weights
