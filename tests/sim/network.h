// Connections as TCP gives them. Each keeps its own order and no other, and a cut stalls it. When
// its dialer lets go, some of what was sent still arrives, perhaps much later.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "world.h"

namespace leasehold::sim {

class Network {
 public:
  Network(World& world, Duration latency) : world(world), latency_(latency) {}

  bool passes(int from, int to) const { return !cuts.contains({from, to}); }
  Duration lag(int from, int to) const {
    const auto in = [](const auto& map, const auto& key) {
      const auto found = map.find(key);
      return found == map.end() ? 0s : found->second;
    };
    return in(lags, std::pair(from, to)) + in(slow_hosts, from) + in(slow_hosts, to);
  }
  Duration delay() { return world.up_to(world.below(1000) < stalls_permille ? 1500ms : latency_); }

  World& world;
  std::multiset<std::pair<int, int>> cuts;
  std::map<std::pair<int, int>, Duration> lags;  // What is sent that way takes so much longer.
  std::map<int, Duration> slow_hosts;            // As does all that those send or get.
  std::map<std::string, Duration> write_queues;  // Of the writes that peers send to that address.
  size_t stalls_permille = 0;

 private:
  Duration latency_;
};

// One direction of a connection.
class Pipe : public std::enable_shared_from_this<Pipe> {
 public:
  struct Receiver {
    std::function<void(std::string_view)> on_bytes;
    Action on_end;
  };

  Pipe(Network& network, int from, std::shared_ptr<Life> to)
      : network_(network), from_(from), to_(std::move(to)) {}

  void listen(Receiver receiver) { receiver_ = std::move(receiver); }
  // `read` runs on arrival, as a send from borrowed memory may.
  void send_late(std::function<std::string()> read);
  void send(std::string bytes);
  // Ends the stream, and loses any part of the end of what is on its way.
  void abort();
  // The receiver hears no more.
  void ignore() { ignored_ = true; }
  // What is sent from now on takes so much longer, as behind a backlog.
  void lag_by(Duration lag) { lag_ = lag; }

 private:
  struct Chunk {
    Time arrival;
    std::function<std::string()> read;  // Empty for the end.
  };

  void deliver_after(Duration delay);
  void deliver();

  Network& network_;
  int from_;
  std::shared_ptr<Life> to_;
  Receiver receiver_;
  std::deque<Chunk> chunks_;
  Duration lag_{0};
  bool busy_ = false;
  bool ended_ = false;
  bool ignored_ = false;
};

// One side of a connection.
class Socket {
 public:
  Socket(std::shared_ptr<Pipe> in, std::shared_ptr<Pipe> out)
      : in(std::move(in)), out(std::move(out)) {}
  Socket(Socket&&) = default;
  ~Socket() {
    if (in) in->ignore();
    if (out) out->abort();
  }

  std::shared_ptr<Pipe> in;
  std::shared_ptr<Pipe> out;
};

}  // namespace leasehold::sim
