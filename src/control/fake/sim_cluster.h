// Real Controllers on a fake clock, etcd and network, over a model of the data plane. A seed fixes
// the whole run. The model writes to a sample of partitions whenever their chains allow it, and
// records a violation if a node that is entitled to answer reads lacks an acknowledged write.
#pragma once

#include <bitset>
#include <random>
#include <set>

#include "control/controller.h"
#include "control/fake/fake_etcd.h"

namespace leasehold::control {

class SimCluster {
 public:
  // What one node's control plane has cost. A call counts at both of its ends, with its answer.
  struct Traffic {
    uint64_t calls = 0;
    uint64_t call_bytes = 0;
    std::set<size_t> peers;  // Each would take a socket.
    uint64_t etcd_requests = 0;
    uint64_t etcd_bytes = 0;
  };

  // With `racks`, the nodes are dealt to that many in turn.
  SimCluster(size_t nodes, uint8_t copies, uint64_t seed, Duration rejoin_wait = 0s,
             size_t racks = 0);
  ~SimCluster();

  void run_for(Duration duration);
  // How long it took for the condition to hold, or nothing if `limit` passed first.
  std::optional<Duration> run_until(const std::function<bool()>& condition, Duration limit = 60s);

  // Nodes are named by their place, which fixes their address.
  void start(size_t node);
  void kill(size_t node);
  void stop_cleanly(size_t node);
  void depart(size_t node);  // It then stops cleanly.
  void wipe(size_t node);    // Kills it and gives it a new segment.
  // The result kills the node, and puts the copy in the place of its segment.
  std::function<void()> copy_segment(size_t node);
  // Starts another node, on a copy of that one's segment.
  void clone(size_t node, size_t to);
  void pause(size_t node, Duration duration);
  // Its calls take so much longer, each way. Writes queue, and so wait `writes_queue` times as
  // long.
  void slow_down(size_t node, Duration delay, uint64_t times_the_work = 1) {
    machines_[node].delay = delay;
    machines_[node].times_the_work = times_the_work;
  }
  // Its peers' writes go unanswered, though it answers their calls.
  enum class Threads : uint8_t { kKeepUp, kSwamped, kHung };
  void set_threads(size_t node, Threads threads) { machines_[node].threads = threads; }
  void step_clock_back(size_t node, Duration step);
  void set_rejoin_wait(Duration wait) { options_.rejoin_wait = wait; }  // For later starts.
  void cut_from_etcd(size_t node, bool cut);
  void delay_etcd(size_t node, Duration each_way) { machines_[node].etcd_delay = each_way; }
  void cut(size_t from, size_t to) { cuts_.emplace(from, to); }
  void uncut(size_t a, size_t b) {
    cuts_.erase(a, b);
    cuts_.erase(b, a);
  }
  void set_etcd_down(bool down);
  // Each message to or from etcd is lost, or held for seconds, with about this probability.
  void set_flakiness(double probability) { flakiness_ = probability; }
  void heal();
  void send(size_t via, const std::string& json, Callback<std::string> done);
  void order(
      size_t via, const std::string& op, size_t about,
      const Callback<std::string>& done = [](const auto&) {});
  void recover_empty(size_t via);
  void complain(size_t via, size_t about);  // As a client that cannot reach it.

  // Runs `task` at the instant of the next edit, before anyone hears of it.
  void on_next_edit(std::function<void()> task) { on_next_edit_ = std::move(task); }
  void on_edit(std::function<void()> task) { on_edit_ = std::move(task); }  // Each, from now on.

  FakeEtcd& etcd() { return etcd_; }
  const PartitionMap& stored_map() const { return stored_; }
  const std::string& violation() const { return violation_; }
  void excuse_violation() { violation_.clear(); }
  // Only later writes are then expected to be read.
  void forget_writes() {
    acknowledged_ = {};
    excuse_violation();
    run_for(100ms);
  }
  bool running(size_t node) const;
  bool serving(size_t node) const;
  bool listed_up(size_t node) const;
  const Member& listing(size_t node) const {
    return stored_.members[stored_.find(machines_[node].member.id).value()];
  }
  size_t heads(size_t node) const;  // How many chains it is the head of.
  std::optional<size_t> editor() const;
  Status status(size_t node) const;  // Of one that is running.
  // Whether any head admits no writes, for a handover.
  bool holding_writes() const;
  // Whether the last round of writes was acknowledged in every sampled partition.
  bool writable() const { return written_.all(); }
  bool partly_writable() const { return written_.any(); }
  // Whether all running nodes serve, all others are down, and no repair is left.
  bool healthy() const;
  Traffic take_traffic(size_t node) { return std::exchange(machines_[node].traffic, {}); }
  size_t draw(size_t bound) { return random_() % bound; }

  static constexpr uint64_t kMemory = 1000;  // Of each node.
  uint64_t kept_bytes = 0;                   // That each node reports.
  int writes_queue = 1;
  bool wants_singles = false;
  bool holds_restores = false;  // No restore ends meanwhile.
  bool relayed = false;         // No lifeline can be tied from now on.

 private:
  static constexpr PartitionId kSample = 24;
  using Writes = std::bitset<16384>;
  class Process;
  // The links that lose every packet, each from one node to another.
  class Cuts {
   public:
    explicit Cuts(size_t nodes) : cut_(nodes, std::vector<bool>(nodes)) {}
    void emplace(size_t from, size_t to) { cut_.at(from).at(to) = true; }
    void erase(size_t from, size_t to) { cut_.at(from).at(to) = false; }
    void clear() { *this = Cuts(cut_.size()); }
    bool contains(std::pair<size_t, size_t> link) const { return cut_[link.first][link.second]; }

   private:
    std::vector<std::vector<bool>> cut_;
  };
  struct Held {
    Term since = 0;
    Writes writes;
  };
  struct Machine {
    Member member;
    std::vector<Held> segment;
    std::string notes;
    uint64_t objects_of = 0;
    std::unique_ptr<Process> process;
    Time paused_until{0};
    bool etcd_cut = false;
    Duration etcd_delay{0};
    Duration delay{0};
    uint64_t times_the_work = 1;
    Threads threads = Threads::kKeepUp;
    Traffic traffic;
  };

  void schedule(Duration delay, std::function<void()> task);
  void schedule_at_node(size_t node, uint64_t incarnation, Duration delay,
                        std::function<void()> task);
  std::optional<Duration> travel_to_etcd(size_t node);
  void call_peer(size_t from, const Member& member, std::string json, Callback<std::string> done);
  void count_call(size_t from, size_t to, size_t calls, size_t bytes);
  Duration delay_between(size_t one, size_t other) const {
    return machines_[one].delay + machines_[other].delay;
  }
  bool connected(size_t from, size_t to) const;
  // The machine of a copy, if `from` can reach it and it serves the same term.
  Machine* partner(size_t from, const PartitionMap& map, PartitionId id, const Copy& copy);
  void follow_stored_map();
  void write_sample();
  void check_reads();

  ManualClock clock_;
  std::mt19937_64 random_;
  std::multimap<Time, std::function<void()>> events_;
  FakeEtcd etcd_{clock_};
  ClusterOptions options_;
  std::vector<Machine> machines_;
  size_t racks_;
  Cuts cuts_{machines_.size()};
  bool etcd_down_ = false;
  double flakiness_ = 0;
  uint64_t rounds_ = 0;
  PartitionMap stored_;
  std::function<void()> on_next_edit_;
  std::function<void()> on_edit_;
  std::array<Writes, kSample> acknowledged_;
  std::bitset<kSample> written_;
  std::string violation_;
};

}  // namespace leasehold::control
