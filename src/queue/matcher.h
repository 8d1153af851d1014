// Brings one queue's takers and items together, across nodes, with no node in the middle.
//
// A taker waits on one node only, its home. That tells each other node once that it wants items,
// and tells it again only after that node has made an offer. So idle takers cost nothing each, and
// an item costs a few messages, however many nodes and takers there are. A taker that has waited
// for long is woken, and then asks for the items itself. So one that has died meanwhile holds them
// up only until its promise lapses.
//
// Sending an item to another node costs a crossing of the network, and keeps a taker there from its
// own node's items, which then have to cross too. So an offer gives way to any taker that comes
// here first, unless the other is starving.
//
// Any notice may be lost, so wants are repeated: after a second, and in a large cluster ever more
// rarely while there is no news either way. Nothing here affects who holds what.
#pragma once

#include <deque>
#include <map>

#include "cluster/queue_service.h"
#include "wire/queue_messages.h"

namespace leasehold::queue {

// What this node has for takers.
struct Supply {
  size_t ready = 0;
  Duration oldest{0};
};

class Matcher {
 public:
  struct Addressed {
    NodeId to;
    wire::QueueNotice notice;  // Without its queue and its sender.
  };
  // Where a taker is to get its items.
  struct Plan {
    uint32_t here = 0;
    std::vector<wire::Lead> leads;
    bool cold = false;
    bool outdated = false;  // The lead that it came by.
  };

  // A taker that is to be served now, as if it had just asked.
  struct Resumed {
    wire::Take request;  // Without its queue.
    cluster::Waiter waiter;
  };

  // The other nodes that are up.
  void set_peers(std::span<const Member> members);

  Plan plan(const wire::Take& request, Supply supply, Time now);
  void park(const wire::Take& request, cluster::Waiter waiter, Time now);
  // A taker from another home has been here, so what its home knows is out of date.
  void advertise_to(NodeId home, bool in_vain, Supply supply, Time now);
  // Ends the wait of the request with that claim, even if it has yet to come.
  void abandon(uint64_t claim);
  bool abandoned(uint64_t claim) const;
  // Has the takers with a `min_step` ask again, so that one that has died drops nothing more.
  void end_waits_that_drop();

  // Items have become ready, whose put took that long.
  void note_put(Duration took);
  void hear(const wire::QueueNotice& notice, Time now);
  // Call when there may be items that no one has been promised.
  void dispatch(Supply supply, Time now);
  void tick(Supply supply, Time now);

  bool has_due() const { return !notices_.empty() || !resumed_.empty(); }
  std::vector<Addressed> take_notices() { return std::exchange(notices_, {}); }
  std::vector<Resumed> take_resumed() { return std::exchange(resumed_, {}); }
  size_t takers() const { return parked_.size(); }

 private:
  struct Parked {
    wire::Take request;  // Without its queue.
    Time came;
    Time deadline;
    cluster::Waiter waiter;
  };
  // What a peer was last told of the takers here.
  struct Said {
    bool starving = false;
    uint64_t min_step = 0;
    uint32_t rest = 1;  // How many refreshes pass between repeats,
    uint32_t left = 0;  // and before the next.
  };
  struct Peer {
    NodeId id = 0;
    uint64_t incarnation = 0;
    bool told = false;  // It knows that takers wait here.
    Said said;
    // Its takers.
    Time has_takers_until{0};
    uint32_t wants = 0;
    Time wanted_at{0};
    Time waiting_since{0};
    bool starving = false;
    Time advertised_at{0};
    Time told_of_hold_until{0};
    // Its items, as it last said.
    Supply supply;
    Time supply_at{0};
    Time supply_until{0};
    Time holds_until{0};  // It has some, and makes no offer before then.
  };
  // Items that are kept for a taker that has been woken, or for those of a peer.
  struct Promise {
    uint64_t to;
    uint32_t count;
    Time until;
    bool yields = false;  // To a taker of this node.
  };
  using Line = std::multimap<Time, Parked>;  // By when each began to wait.

  Peer* peer(NodeId id);
  Peer* longest_waiting_peer();
  size_t unpromised(Supply supply) const;
  uint32_t spare(Supply supply, Time now) const;
  uint32_t settle(uint64_t to, uint32_t count);
  static void note_want(Peer& from, uint32_t count, Duration waited, Time now);
  void withdraw_offers(Supply supply, uint32_t needed);
  void wake_first(uint32_t unspoken_for, Time now);
  void offer(Peer& to, uint32_t unspoken_for, Supply supply, Time now);
  bool has_head_start(Time now);
  void tell_of_hold(uint32_t count, Time now);
  wire::Delivery last_word(Time now) const;
  Line::iterator leave(Line::iterator taker);
  Line::iterator answer(Line::iterator taker, const wire::Delivery& delivery);
  bool anyone_waits();
  void on_offer(Peer& from, uint32_t count);
  void tell_want(Peer& to, Time now, uint64_t min_step = 0);
  uint32_t longest_rest() const;
  void refresh_wants(Time now);
  void tell_wants(Time now);
  void tell_supply(Peer& to, wire::QueueNotice::Kind kind, uint32_t count, Supply supply, Time now);
  void advertise(Supply supply, Time now);

  Line parked_;
  uint64_t wanted_ = 0;  // By all of them.
  Time next_deadline_ = kNever;
  std::deque<uint64_t> abandoned_;
  std::vector<Peer> peers_;  // In order of id.
  size_t next_advert_ = 0;
  std::vector<Promise> promises_;
  uint32_t misses_ = 0;  // Promises that came to nothing, since one last did not.
  Time has_takers_until_{0};
  Time cold_until_{0};  // Adverts may not have come before then.
  Time attended_until_{0};
  Time next_refresh_{0};
  bool waited_at_refresh_ = false;  // Some taker did, at the last.
  Duration slow_put_{0};            // How long the last put took, or 0 if it was prompt.
  Time unclaimed_since_ = kNever;   // Since when items have been ready with no taker here for them.
  std::vector<Resumed> resumed_;
  std::vector<Addressed> notices_;
};

}  // namespace leasehold::queue
