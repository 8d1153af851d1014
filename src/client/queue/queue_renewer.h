// Keeps a process's leases on items, in the background.
//
// Invariant: each node has a task of its own, so that a silent one holds up nothing for the others.
#pragma once

#include <map>

#include "client/queue/queue_background.h"
#include "client/queue/queue_claims.h"

namespace leasehold::client {

class Core;

class Renewer {
 public:
  explicit Renewer(Core& core) : core_(core) {}
  // Makes a last, brief attempt to hand things back.
  ~Renewer();

  // Call before asking for items. It fails if the process can have no more threads.
  Result<> start() { return background_.start(); }
  // Renews the claims, and hands back those that are marked, until none is left. Call it again
  // whenever one is added, with the time when that is due.
  void keep(const std::shared_ptr<Claims>& claims, Time due);
  // Sends the hand-backs that are marked. What it cannot do at once is left to the background.
  void hand_back(const std::shared_ptr<Claims>& claims);
  // Tells the node, or else its copies, that the reply to that take will not be read. The take was
  // sent by those routes.
  void abandon(const std::shared_ptr<const Routes>& routes, Endpoint& node, std::string_view queue,
               uint64_t claim);

 private:
  struct Abandoned {
    Endpoint* node;
    std::shared_ptr<const Routes> routes;
    std::map<std::string, std::vector<uint64_t>, std::less<>> claims;  // By queue.
  };

  void do_what_is_due();
  bool hand_back_all();  // That are marked. False unless every head has heard.
  std::vector<std::shared_ptr<Claims>> kept();
  void renew_due();
  void renew(const Words& words);
  // Gives those that were not heard.
  std::vector<Abandoned> send(std::span<const Abandoned> abandoned, Duration limit);
  std::vector<Abandoned> for_their_copies(std::span<const Abandoned> unheard);
  void send_until_heard(Abandoned abandoned);

  Core& core_;
  Mutex mutex_;
  // The numbers give them an order that owes nothing to addresses, so that a simulation replays.
  std::map<std::shared_ptr<Claims>, uint64_t> kept_ ABSL_GUARDED_BY(mutex_);
  uint64_t numbered_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<Abandoned> abandoned_ ABSL_GUARDED_BY(mutex_);
  // For the tasks: the heads that have one, and whether more has fallen due for each.
  std::map<Endpoint*, bool> busy_;
  Background background_{[this] { do_what_is_due(); }};
};

}  // namespace leasehold::client
