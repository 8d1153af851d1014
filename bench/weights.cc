// One publisher puts the shards of a model while readers wait for them. Times run from when the
// publisher begins, which every machine knows from the common start. The shards' keys and bytes
// depend on the seed alone, so machines that share a seed share the model.
#include "bench/failure.h"
#include "bench/relay_load.h"
#include "bench/workload.h"

namespace leasehold::bench {
namespace {

class Weights {
 public:
  Weights(const Settings& settings, const RelayLoad* load)
      : settings_(settings),
        shards_(settings.count("seed"), fmt::format("weights/{}/", settings.count("seed")),
                settings.text("shard_size"), 0),
        load_(load),
        publishers_(settings.flag("publish") ? settings.positive("publishers") : 0) {}

  void join(Crew& crew) const {
    crew.add(publishers_, [this](Worker& worker) { publish(worker); });
    crew.add(settings_.count("fetchers"), [this](Worker& worker) { fetch(worker); });
  }

 private:
  Time begin(const Worker& worker) const {
    return wait_until(worker.start() + settings_.time("warmup"));
  }

  void finish() const {
    if (++finished_[0] == publishers_ + settings_.count("fetchers") && load_) load_->stop();
  }

  void publish(Worker& worker) const {
    Session session(settings_, shards_, worker.tally);
    const Retention retention{.keep = true, .ttl = settings_.time("duration")};
    const Time start = begin(worker);
    for (ObjectId id = worker.index, added = 1; id < settings_.count("shards");
         id += publishers_, ++added) {
      session.add_put(id, {.retention = retention, .wait = 1s});
      if (added % settings_.positive("shards_per_call") == 0) session.put_all();
    }
    session.put_all();
    worker.tally.values["publish_seconds"] = seconds(boot_time() - start);
    finish();
  }

  // A slice is the same part of every shard, as a tensor-parallel rank would take.
  void fetch(Worker& worker) const {
    const Client client = open_client(settings_);
    const uint64_t size = shards_.size(0);
    const uint64_t slices = settings_.positive("slices");
    const uint64_t from = size * (worker.index % slices) / slices;
    const uint64_t to = size * (worker.index % slices + 1) / slices;
    std::vector<std::byte> buffer(std::min(to - from, settings_.positive("piece")));
    must(client.contains(shards_.key(0)));
    const Time start = begin(worker);
    const Time limit = start + settings_.time("duration");
    for (ObjectId id = 0; id < settings_.count("shards"); ++id) {
      for (uint64_t offset = from; offset < to; offset += buffer.size()) {
        const auto piece = std::span(buffer).first(std::min<uint64_t>(buffer.size(), to - offset));
        const auto got = client.get_into(shards_.key(id), piece, offset,
                                         std::max(limit - boot_time(), Duration{}));
        if (!got.ok()) {
          ++worker.tally.counts["failed"];
        } else if (!*got) {
          ++worker.tally.counts["lost"];
        } else if (*got != piece.size() || !shards_.matches_at(id, 0, offset, piece)) {
          ++worker.tally.counts["wrong"];
        } else {
          worker.tally.counts["fetched_bytes"] += piece.size();
        }
      }
    }
    worker.tally.times["publish_to_reader"].add(boot_time() - start);
    worker.tally.values["slowest_reader_seconds"] = seconds(boot_time() - start);
    finish();
  }

  const Settings& settings_;
  Objects shards_;
  const RelayLoad* load_;
  size_t publishers_;
  Shared<std::atomic<size_t>> finished_;
};

}  // namespace

Rows run_weights(const Settings& settings) {
  Stage stage(settings);
  const Objects rollouts = stage.objects();
  stage.fill(rollouts);
  Crew crew;
  std::optional<RelayLoad> load;
  if (settings.count("rate") > 0) load.emplace(stage.settings(), rollouts).join(crew);
  const Weights weights(stage.settings(), load ? &*load : nullptr);
  weights.join(crew);
  return {{"weights", stage.measure(crew)}};
}

}  // namespace leasehold::bench
