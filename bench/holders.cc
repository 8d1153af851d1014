// Grants and releases alone, with no bytes read. Each holder releases and at once leases again,
// either all on one key or each on its own. A probe times single grants of a key beside them: the
// hot one, or one that nobody else holds.
#include "bench/leases.h"
#include "bench/stage.h"
#include "bench/workload.h"

namespace leasehold::bench {
namespace {

constexpr Duration kProbeGap = 200us;

class Holders {
 public:
  Holders(Stage& stage, bool one_key)
      : settings_(stage.settings()),
        objects_(stage.objects()),
        holders_(settings_.positive("holders")),
        clients_(std::min(holders_, settings_.positive("clients"))),
        first_(Stage::take_lanes(1)),
        stride_(one_key ? 0 : 1) {
    stage.load(objects_, first_, holders_ + 1);
  }

  void join(Crew& crew) const {
    crew.add(clients_, [this](Worker& worker) { churn(worker); });
    crew.add(1, [this](Worker& worker) { probe(worker); });
  }

 private:
  Window window(const Worker& worker) const {
    const Time begin = worker.start() + settings_.time("warmup");
    return {begin, begin + settings_.time("duration")};
  }

  void churn(Worker& worker) const {
    const Client client = open_client(settings_);
    std::vector<std::string> names;
    for (uint64_t holder = worker.index; holder < holders_; holder += clients_) {
      names.push_back(objects_.key(first_ + stride_ * (1 + holder)));
    }
    const std::vector<std::string_view> keys(names.begin(), names.end());
    std::vector<Lease> held;
    std::vector<Lease> fresh;
    uint64_t& pairs = worker.tally.counts["pairs"];
    uint64_t& operations = worker.tally.counts["operations"];
    uint64_t& lost = worker.tally.counts["lost"];
    const Window measured = window(worker);
    for (Time now = boot_time(); now < measured.end; now = boot_time()) {
      lost += lease_all(client, keys, fresh);
      client.release_many(held);
      operations += held.size();
      if (measured.holds(now)) pairs += held.size();
      held.clear();
      std::swap(held, fresh);
    }
    if (!held.empty())
      check_lease(held[0], objects_, first_ + stride_ * (1 + worker.index), worker.tally);
    worker.tally.values["seconds"] = seconds(measured.end - measured.begin);
  }

  void probe(Worker& worker) const {
    const Client client = open_client(settings_);
    const std::string key = objects_.key(first_);
    Histogram& waits = worker.tally.times["grant"];
    const Window measured = window(worker);
    for (Time now = boot_time(); now < measured.end; now = wait_until(now + kProbeGap)) {
      const auto lease = client.lease(key);
      if (measured.holds(now)) waits.add(boot_time() - now);
      if (!lease.ok() || !*lease) ++worker.tally.counts["failed"];
    }
  }

  const Settings& settings_;
  Objects objects_;
  uint64_t holders_;
  uint64_t clients_;
  ObjectId first_;
  uint64_t stride_;
};

}  // namespace

Rows run_holders(const Settings& settings) {
  Stage stage(settings);
  Rows rows;
  for (const bool one_key : {true, false}) {
    const Holders holders(stage, one_key);
    Crew crew;
    holders.join(crew);
    rows.push_back({one_key ? "one hot key" : "cold keys", stage.measure(crew)});
  }
  return rows;
}

}  // namespace leasehold::bench
