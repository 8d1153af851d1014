// Questions between copies, which travel as hints. Each is asked again for as long as it matters,
// so any may be lost, and none is on the path of a put or of a read that succeeds.
#pragma once

#include "cluster/chain.h"

namespace leasehold::cluster {

class Queries {
 public:
  Queries(Replica& replica, Chain& chain) : replica_(replica), chain_(chain) {}

  // A copy that missed the hint of a lease would keep a `reads` object for ever, if that reader
  // never released. So it walks its objects slowly, and asks about those that it has kept for a
  // whole round.
  void audit(Context& context);
  // Asks the holder of the newest layer to restore this key next.
  static void ask_for(const Locked& at, const Key& key);
  // A restore needs slots, and the tombstones that wait for its end may have taken them all. So
  // this has the layers forget some of those keys, and then drops them. Gives how many entries it
  // saw.
  static size_t shed(const Locked& at);
  void take(const Locked& at, const Key& key, const wire::Hint& hint);

 private:
  size_t audit_page(const Locked& at);
  static void forget(const Locked& at, const Key& key, const wire::Hint& hint);

  Replica& replica_;
  Chain& chain_;
  // Only audit() uses these.
  PartitionId partition_ = 0;
  uint64_t cursor_ = 0;
  Version old_up_to_ = 0;
  Time round_began_{0};
};

void send_hint_to(const Locked& at, const std::shared_ptr<Peer>& peer, const wire::Hint& hint,
                  Traffic traffic = Traffic::kHint);

}  // namespace leasehold::cluster
