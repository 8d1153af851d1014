// What a node does for a client's connection outside its session: the handshake, and fetches. Each
// is answered when it reaches the node.
#pragma once

#include "fleet.h"

namespace leasehold::sim {

inline constexpr std::string_view kSecret = "the secret of a simulation";

class Front {
 public:
  // `socket` is the client's side. This has the challenge sent.
  Front(const Machine& machine, const Socket& socket);

  void welcome(const wire::Hello& hello);
  void fetch(const wire::Fetch& fetch);
  void say_busy(uint32_t id);
  uint64_t incarnation() const { return challenge_.incarnation; }

 private:
  void at_node(std::function<void(Pipe& replies)> answer);

  Process* process_;  // Nothing arrives once it has died.
  std::shared_ptr<const Segment> segment_;
  const Socket& socket_;
  wire::Challenge challenge_;
};

}  // namespace leasehold::sim
