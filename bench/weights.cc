// One publisher puts the shards of a model while readers wait for them. Times run from when the
// publisher begins, which every machine knows from the common start. The shards' keys and bytes
// depend on the seed alone, so machines that share a seed share the model.
#include "leasehold/weights.h"

#include <deque>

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
        plain_(settings.flag("plain")),
        load_(load),
        publishers_(!settings.flag("publish") ? 0
                    : plain_                  ? settings.positive("publishers")
                                              : 1) {}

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
    const Time start = plain_ ? put_each(worker) : publish_set(worker);
    worker.tally.values["publish_seconds"] = seconds(boot_time() - start);
    finish();
  }

  PutOptions put_options() const {
    return {.retention = {.keep = true, .ttl = settings_.time("duration")}, .wait = 1s};
  }

  Time put_each(Worker& worker) const {
    Session session(settings_, shards_, worker.tally);
    const Time start = begin(worker);
    for (ObjectId id = worker.index, added = 1; id < settings_.count("shards");
         id += publishers_, ++added) {
      session.add_put(id, put_options());
      if (added % settings_.positive("shards_per_call") == 0) session.put_all();
    }
    session.put_all();
    return start;
  }

  std::string name() const { return shards_.key(0) + "/set"; }

  Time publish_set(Worker& worker) const {
    const Client client = open_client(settings_);
    std::deque<Objects::Tag> tags;
    std::vector<Bytes> parts;
    for (ObjectId id = 0; id < settings_.count("shards"); ++id) {
      const Bytes tag = std::as_bytes(std::span(tags.emplace_back(shards_.tag(id, 0))));
      parts.push_back(tag.first(std::min(tag.size(), shards_.size(id))));
      parts.push_back(shards_.body(id, 0));
    }
    must(client.contains(name()));
    const Time start = begin(worker);
    must(weights::publish(
        client, name(), parts,
        {.ttl = settings_.time("duration"), .wait = 1s, .shard_bytes = settings_.count("part")}));
    return start;
  }

  // A slice is the same range of every shard, as a tensor-parallel rank would take.
  void fetch(Worker& worker) const {
    const Client client = open_client(settings_);
    const uint64_t size = shards_.size(0);
    const uint64_t slices = settings_.positive("slices");
    const uint64_t from = size * (worker.index % slices) / slices;
    const uint64_t to = size * (worker.index % slices + 1) / slices;
    const uint64_t piece = std::clamp<uint64_t>(to - from, 1, settings_.positive("piece"));
    std::vector<weights::Range> ranges;
    for (ObjectId id = 0; id < settings_.count("shards"); ++id) {
      for (uint64_t at = from; at < to; at += piece)
        ranges.push_back({0, {static_cast<int64_t>(id * size + at), std::min(piece, to - at)}});
    }
    const uint64_t at_once = plain_ ? 1 : std::min(settings_.count("piece") / piece, ranges.size());
    std::vector<std::byte> buffer(at_once * piece);
    must(client.contains(name()));
    const Time start = begin(worker);
    Fetcher fetcher{client, worker.tally, ranges, buffer, start + settings_.time("duration")};
    plain_ ? get_each(fetcher) : fetch_set(fetcher, piece);
    worker.tally.times["publish_to_reader"].add(fetcher.read_at - start);
    worker.tally.values["slowest_reader_seconds"] = seconds(fetcher.read_at - start);
    finish();
  }

  struct Fetcher {
    Duration left() const { return std::max(limit - boot_time(), Duration{}); }

    const Client& client;
    Tally& tally;
    const std::vector<weights::Range>& ranges;
    MutableBytes buffer;
    Time limit;
    Time read_at = boot_time();  // When its last read ended. Only the check of that is not timed.
  };

  void judge(Tally& tally, const Maybe<uint64_t>& got, const Runs& runs, Bytes bytes) const {
    const ObjectId id = runs.offset / shards_.size(0);
    const uint64_t offset = runs.offset % shards_.size(0);
    if (!got.ok()) {
      ++tally.counts["failed"];
    } else if (!*got) {
      ++tally.counts["lost"];
    } else if (*got != bytes.size() || !shards_.matches_at(id, 0, offset, bytes)) {
      ++tally.counts["wrong"];
    } else {
      tally.counts["fetched_bytes"] += bytes.size();
    }
  }

  void get_each(Fetcher& own) const {
    for (const auto& [stream, runs] : own.ranges) {
      const MutableBytes bytes = own.buffer.first(runs.length);
      const Maybe<uint64_t> got =
          own.client.get_into(shards_.key(runs.offset / shards_.size(0)), bytes,
                              runs.offset % shards_.size(0), own.left());
      own.read_at = boot_time();
      judge(own.tally, got, runs, bytes);
    }
  }

  void fetch_set(Fetcher& own, uint64_t piece) const {
    const auto hold = [&] {
      return weights::Snapshot::hold(
          own.client, name(),
          {.wait = own.left(), .choose = [&](const weights::Contents&) { return own.ranges; }});
    };
    Maybe<weights::Snapshot> held = hold();
    for (size_t first = 0; first < own.ranges.size();) {
      std::vector<MutableBytes> buffers;
      for (size_t i = 0; i < std::min(own.buffer.size() / piece, own.ranges.size() - first); ++i)
        buffers.push_back(own.buffer.subspan(i * piece, own.ranges[first + i].runs.length));
      const bool present = held.ok() && *held;
      const Result<> read = !held.ok() ? held.error()
                            : present  ? (*held)->read(buffers, first)
                                       : Result<>();
      own.read_at = boot_time();
      if (!read.ok() && read.error().code == Errc::kLeaseInvalid && own.left() > 0s) {
        held = hold();
        continue;
      }
      for (const MutableBytes bytes : buffers) {
        const std::optional<uint64_t> size = present ? std::optional(bytes.size()) : std::nullopt;
        judge(own.tally, read.ok() ? Maybe<uint64_t>(size) : read.error(), own.ranges[first++].runs,
              bytes);
      }
    }
  }

  const Settings& settings_;
  Objects shards_;
  bool plain_;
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
