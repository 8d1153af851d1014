// Accepts connections and runs the handshake, on threads of its own, so that fetch connections can
// open while the control threads are busy. Nothing passes it without proving a secret.
//
// Invariant: clients get control connections only as fast as the loops take them up, and leave some
// of the process's files to its peers. Peers, health checks and fetches never wait behind them.
#pragma once

#include <deque>

#include "base/mutex.h"
#include "wire/loop.h"
#include "wire/messages.h"
#include "wire/socket.h"
#include "wire/turnstile.h"

namespace leasehold::wire {

// What a job's secret is good for on this node.
enum class JobAccess : uint8_t { kNotYetKnown, kNone, kTcp, kSharedMemory };

class Gate {
 public:
  struct Options {
    std::string secret;
    bool require_tls = false;  // Otherwise only a TCP connection that is relayed, or asks, has it.
    std::function<JobAccess(const JobTicket&)> access_of = [](auto&) { return JobAccess::kNone; };
    // Whether the job must leave so many free connections to others.
    std::function<bool(uint64_t job, size_t left)> is_crowding = [](auto, auto) { return false; };
    NodeId node = 0;
    uint64_t incarnation = 0;
    std::string local_name;  // Of the abstract socket. The default is made from the incarnation.
    std::string socket_dir;  // If it is set, the gate has a SocketFile there too.
    int segment_file = -1;   // Read-only. Local clients get a copy after their rings, if it is set.
    size_t max_connections = 0;
    std::function<size_t()> connections;
    std::function<size_t()> peers = [] { return 0; };  // Those among the connections.
    // How many the peers may have apart, so that neither they nor clients keep the others out.
    std::function<size_t()> peer_allowance = [] { return 0; };
    std::function<uint64_t()> ticks = [] { return 0; };
    std::function<void(Channel, const Hello&)> admit;  // One call at a time.
  };

  static constexpr size_t kMostUnserved = 128;  // Welcomed, and yet to be taken up by a loop.

  // `tcp` is a bound socket, or empty for a gate that is only local.
  static Result<std::unique_ptr<Gate>> open(Fd tcp, Options options);
  explicit Gate(Options options);
  ~Gate();

 private:
  class Greeting;

  void accept_all();
  void accept_one(const Fd& listener, bool local);
  size_t files_less(size_t parts) const;
  bool has_files_to_greet() const;
  size_t most_with_clients() const;
  size_t places_for_clients() const;  // That are free.
  // Holds one of the `max_connections` until a welcome is sent. Each true needs one end_welcome().
  bool begin_welcome(Role role);
  void end_welcome(Result<Channel> channel, const Hello& hello);

  Options options_;
  LocalSocket local_socket_;
  Fd tcp_;
  Fd local_;
  std::unique_ptr<SocketFile> file_;
  Fd stop_;
  Mutex mutex_;
  size_t welcoming_ ABSL_GUARDED_BY(mutex_) = 0;
  const std::shared_ptr<Turnstile> turnstile_ = std::make_shared<Turnstile>(kMostUnserved);
  std::deque<Loop> greeters_;
  size_t accepted_ = 0;
  size_t files_at_start_ = 0;
  std::thread acceptor_;
};

}  // namespace leasehold::wire
