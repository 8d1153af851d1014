// Times the last release() of an object to the acceptance of a put that only this release allows.
// On its own, the node is otherwise fully leased, and the put waits for the object's memory.
// Beside the relay there is always other room, so the object has reads = holders, and the put is
// an if_absent of the same key, repeated until the last release has freed it.
#include "bench/failure.h"
#include "bench/leases.h"
#include "bench/relay_load.h"
#include "bench/workload.h"

namespace leasehold::bench {
namespace {

constexpr Duration kHeadStart = 500us;  // Lets the put reach the node before the releases begin.
constexpr Duration kPatience = 5s;

class Squeeze {
 public:
  Squeeze(Stage& stage, size_t holders, const RelayLoad* load)
      : settings_(stage.settings()),
        objects_(stage.objects(settings_.text("size"))),
        load_(load),
        holders_(holders),
        processes_(std::min<size_t>(holders, settings_.positive("holder_processes"))),
        first_(Stage::take_lanes(1)),
        turn_(processes_ + 1),
        released_(processes_) {}

  void join(Crew& crew) const {
    crew.add(1, [this](Worker& worker) { write(worker); });
    crew.add(processes_, [this](Worker& worker) { hold(worker); });
  }

 private:
  struct Round {
    ObjectId held = 0;
    bool over = false;
  };

  Maybe<Version> put(const Client& client, ObjectId id, const PutOptions& options) const {
    const std::string key = objects_.key(id);
    const Objects::Tag tag = objects_.tag(id, 0);
    const PutItem item{key, objects_.body(id, 0), options, std::as_bytes(std::span(tag))};
    return client.put_many({&item, 1})[0];
  }

  // Puts and leases until the node refuses. Then frees the last object for the holders to take.
  std::vector<Lease> lease_the_node(const Client& client, ObjectId& next) const {
    std::vector<Lease> leases;
    for (; put(client, next, {.wait = 100ms}).ok(); ++next) {
      const std::string key = objects_.key(next);
      const std::string_view name = key;
      if (lease_all(client, {&name, 1}, leases) > 0) give_up("a new object was evicted at once");
    }
    if (leases.empty()) give_up("the node accepts no object of this size");
    leases.pop_back();
    round_->held = next - 1;
    return leases;
  }

  bool put_when_freed(const Client& client, ObjectId id) const {
    if (load_ == nullptr) return put(client, id, {.wait = kPatience}).ok();
    const PutOptions options{.retention = {.reads = static_cast<uint32_t>(holders_)},
                             .if_absent = true,
                             .wait = kPatience};
    for (const Time limit = boot_time() + kPatience; boot_time() < limit;) {
      if (must(put(client, id, options))) return true;
    }
    return false;
  }

  void write(Worker& worker) const {
    const Client client = open_client(settings_);
    ObjectId next = first_;
    std::vector<Lease> others;
    if (load_ == nullptr) {
      others = lease_the_node(client, next);
    } else if (!put_when_freed(client, round_->held = next)) {
      give_up("the node accepts no object of this size");
    }
    const Time begin = wait_until(worker.start() + (load_ ? settings_.time("warmup") : 0s));
    const Time end = begin + settings_.time("duration");
    Histogram& waits = worker.tally.times["release_to_put"];
    for (uint64_t round = 0; round < settings_.count("rounds") && boot_time() < end; ++round) {
      turn_.wait();  // The holders lease.
      turn_.wait();
      if (!put_when_freed(client, next)) give_up("no room after every holder had released");
      const Time accepted = boot_time();
      turn_.wait();
      const Time last = *std::max_element(&released_[0], &released_[0] + processes_);
      if (accepted < last) ++worker.tally.counts["wrong"];  // It took memory that was leased.
      waits.add(accepted - last);
      round_->held = load_ ? next : next++;
    }
    round_->over = true;
    turn_.wait();
    if (load_) load_->stop();
    worker.tally.counts["rounds"] = waits.total();
    worker.tally.values["share_over_5ms"] = waits.share_over(5ms);
  }

  void hold(Worker& worker) const {
    const Client client = open_client(settings_);
    std::vector<Lease> leases;
    worker.start();
    for (turn_.wait(); !round_->over; turn_.wait()) {
      const std::string key = objects_.key(round_->held);
      const std::vector<std::string_view> keys(share_of(holders_, processes_, worker.index), key);
      if (lease_all(client, keys, leases) > 0) give_up("the held object is missing");
      for (const Lease& lease : leases) check_lease(lease, objects_, round_->held, worker.tally);
      turn_.wait();
      wait_until(boot_time() + kHeadStart);
      for (Lease& lease : leases) {
        released_[worker.index] = boot_time();
        lease.release();
      }
      leases.clear();
      turn_.wait();
    }
  }

  const Settings& settings_;
  Objects objects_;
  const RelayLoad* load_;
  size_t holders_;
  size_t processes_;
  ObjectId first_;
  Barrier turn_;
  Shared<Round> round_;
  Shared<Time> released_;  // When each process last called release().
};

}  // namespace

Rows run_squeeze(const Settings& settings) {
  const bool loaded = settings.count("rate") > 0;
  if (!loaded && settings.count("nodes") != 1) give_up("without a rate, squeeze needs nodes = 1");
  // On its own, nothing may expire while the node stays leased.
  const Settings chosen =
      loaded ? settings
             : settings.with("lease_ttl", "10m").with("memory", settings.text("idle_memory"));
  Rows rows;
  for (const std::string& count : settings.list("holders")) {
    Stage stage(chosen);
    const Objects rollouts = stage.objects();
    std::optional<RelayLoad> load;
    Crew crew;
    if (loaded) {
      stage.fill(rollouts);
      load.emplace(stage.settings(), rollouts).join(crew);
    }
    const Squeeze squeeze(stage, settings.with("holders", count).positive("holders"),
                          load ? &*load : nullptr);
    squeeze.join(crew);
    rows.push_back({count + " holders", stage.measure(crew)});
  }
  return rows;
}

}  // namespace leasehold::bench
