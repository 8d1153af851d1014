// Object sizes grow and then shrink on a full node. A share of the objects of every size stays
// leased to the end, so that no region of memory ever comes wholly free by itself.
#include "base/units.h"
#include "bench/failure.h"
#include "bench/leases.h"
#include "bench/stage.h"
#include "bench/workload.h"

namespace leasehold::bench {
namespace {

constexpr uint64_t kGrowth = 4;
constexpr uint64_t kBatchBytes = 2 * kMiB;

class Drift {
 public:
  Drift(Stage& stage, Tally& tally)
      : stage_(stage),
        tally_(tally),
        client_(open_client(stage.settings())),
        memory_(stats_of(client_).at("memory_bytes")),
        next_(Stage::take_lanes(1)) {}

  void run() {
    const Settings& settings = stage_.settings();
    std::vector<uint64_t> sizes;
    for (uint64_t size = settings.positive("smallest"); size < settings.count("largest");
         size *= kGrowth) {
      sizes.push_back(size);
    }
    sizes.push_back(settings.positive("largest"));
    const std::vector<uint64_t> back(sizes.rbegin() + 1, sizes.rend());
    turn_over(sizes[0]);  // This fills the node.
    const Stats before = stats_of(client_);
    const Time start = boot_time();
    tally_.counts["puts"] = tally_.counts["put_bytes"] = 0;
    double lowest = 1;
    for (const auto& leg : {sizes, back}) {
      for (const uint64_t size : leg) lowest = std::min(lowest, turn_over(size));
    }
    const Stats after = stats_of(client_);
    tally_.values["seconds"] = seconds(boot_time() - start);
    tally_.values["lowest_share_used"] = lowest;
    tally_.values["evicted_per_byte_put"] =
        (after.at("evicted_bytes") - before.at("evicted_bytes")) /
        (after.at("put_bytes") - before.at("put_bytes"));
    tally_.values["share_used_at_refusal"] =
        std::min(share_at_refusal(sizes.back()), share_at_refusal(sizes.front()));
    check_held();
  }

 private:
  struct Held {
    uint64_t size;
    std::vector<ObjectId> ids;
    std::vector<Lease> leases;
  };

  Objects objects_of(uint64_t size) const { return stage_.objects(std::to_string(size)); }
  double share_used() const { return stats_of(client_).at("payload_bytes") / memory_; }
  static uint64_t batch_of(uint64_t size) {
    return std::clamp<uint64_t>(kBatchBytes / size, 1, 64);
  }

  // Puts as much as the node holds, and returns the share of it then in use.
  double turn_over(uint64_t size) {
    const Objects objects = objects_of(size);
    Session session(stage_.settings(), objects, tally_);
    const double leased_share = stage_.settings().number("leased_share");
    Held& held = held_.emplace_back(Held{size});
    const ObjectId first = next_;
    while (static_cast<double>((next_ - first) * size) < memory_) {
      const ObjectId from = std::exchange(next_, next_ + batch_of(size));
      for (ObjectId id = from; id < next_; ++id) session.add_put(id);
      session.put_all();
      for (ObjectId id = from; id < next_; ++id) {
        if (fraction(objects.draw(id, 1)) >= leased_share) continue;
        const std::string key = objects.key(id);
        const std::string_view name = key;
        if (lease_all(client_, {&name, 1}, held.leases) == 0) held.ids.push_back(id);
      }
    }
    tally_.counts["puts"] += next_ - first;
    tally_.counts["put_bytes"] += (next_ - first) * size;
    return share_used();
  }

  // Puts objects that cannot be evicted until one is refused, and then removes them.
  double share_at_refusal(uint64_t size) {
    const Objects objects = objects_of(size);
    Session session(stage_.settings(), objects, tally_);
    const ObjectId first = next_;
    do {
      for (uint64_t i = 0; i < batch_of(size); ++i)
        session.add_put(next_++, {.retention = {.keep = true}});
    } while (session.put(Time{}, [](const Stored&) {}) == 0 && tally_.count("failed") == 0);
    const double share = share_used();
    for (ObjectId id = first; id < next_; ++id) must(client_.remove(objects.key(id)));
    return share;
  }

  void check_held() {
    for (const Held& held : held_) {
      const Objects objects = objects_of(held.size);
      for (size_t i = 0; i < held.ids.size(); ++i)
        check_lease(held.leases[i], objects, held.ids[i], tally_);
      tally_.counts["objects_leased"] += held.ids.size();
    }
  }

  Stage& stage_;
  Tally& tally_;
  Client client_;
  double memory_;
  ObjectId next_;
  std::vector<Held> held_;
};

}  // namespace

Rows run_drift(const Settings& settings) {
  Stage stage(settings);
  Crew crew;
  crew.add(1, [&](Worker& worker) {
    worker.start();
    Drift(stage, worker.tally).run();
  });
  return {{"drift", stage.measure(crew)}};
}

}  // namespace leasehold::bench
