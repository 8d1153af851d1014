// One publisher puts the shards of a model while readers wait for them. Times run from when the
// publisher begins, which every machine knows from the common start. The shards' keys and bytes
// depend on the seed alone, so machines that share a seed share the model.
#include <deque>

#include "base/host.h"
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
        part_(settings.count("part")),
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
    const Time start = part_ > 0 ? publish_parts(worker) : publish_whole(worker);
    worker.tally.values["publish_seconds"] = seconds(boot_time() - start);
    finish();
  }

  PutOptions put_options() const {
    return {.retention = {.keep = true, .ttl = settings_.time("duration")}, .wait = 1s};
  }

  Time publish_whole(Worker& worker) const {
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

  struct Part {
    ObjectId shard;
    uint64_t offset;
    uint64_t size;
    std::string key;
  };

  // Those that have any of that range of their shard.
  std::vector<Part> parts(uint64_t from, uint64_t to) const {
    std::vector<Part> all;
    for (ObjectId id = 0; id < settings_.count("shards"); ++id) {
      for (uint64_t at = from / part_ * part_; at < to; at += part_) {
        all.push_back({id, at, std::min(part_, shards_.size(id) - at),
                       fmt::format("{}/{}", shards_.key(id), at)});
      }
    }
    return all;
  }

  // It holds the publisher's host name.
  std::string writing_key() const { return shards_.key(0) + "/writing"; }

  Time publish_parts(Worker& worker) const {
    const Client client = open_client(settings_);
    const std::vector<Part> all = parts(0, shards_.size(0));
    std::deque<Objects::Tag> tags;
    std::vector<PutItem> items;
    for (size_t i = worker.index; i < all.size(); i += publishers_) {
      const Part& part = all[i];
      const Bytes tag = std::as_bytes(std::span(tags.emplace_back(shards_.tag(part.shard, 0))));
      const Bytes header = tag.first(part.offset == 0 ? std::min(tag.size(), part.size) : 0);
      const Bytes data =
          shards_.body(part.shard, 0)
              .subspan(std::max(part.offset, tag.size()) - tag.size(), part.size - header.size());
      items.push_back({part.key, data, put_options(), header});
    }
    must(client.contains(writing_key()));
    const Time start = begin(worker);
    must(client.put(writing_key(), as_bytes(host_name()), put_options()));
    must(client.put_in_order(items));
    must(client.put(writing_key() + "/done", {}, put_options()));
    return start;
  }

  // A slice is the same range of every shard, as a tensor-parallel rank would take.
  void fetch(Worker& worker) const {
    const Client client = open_client(settings_);
    const uint64_t size = shards_.size(0);
    const uint64_t slices = settings_.positive("slices");
    const uint64_t from = size * (worker.index % slices) / slices;
    const uint64_t to = size * (worker.index % slices + 1) / slices;
    std::vector<std::byte> buffer(
        std::max(std::min(to - from, settings_.positive("piece")), part_));
    must(client.contains(shards_.key(0)));
    const Time start = begin(worker);
    const Fetcher fetcher{client, worker.tally, from,
                          to,     buffer,       start + settings_.time("duration")};
    part_ > 0 ? fetch_parts(fetcher) : fetch_whole(fetcher);
    worker.tally.times["publish_to_reader"].add(boot_time() - start);
    worker.tally.values["slowest_reader_seconds"] = seconds(boot_time() - start);
    finish();
  }

  struct Fetcher {
    Duration left() const { return std::max(limit - boot_time(), Duration{}); }

    const Client& client;
    Tally& tally;
    uint64_t from;
    uint64_t to;
    MutableBytes buffer;
    Time limit;
  };

  void judge(Tally& tally, const Maybe<uint64_t>& got, ObjectId id, uint64_t offset,
             Bytes bytes) const {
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

  void fetch_whole(const Fetcher& own) const {
    for (ObjectId id = 0; id < settings_.count("shards"); ++id) {
      for (uint64_t offset = own.from; offset < own.to; offset += own.buffer.size()) {
        const auto piece = own.buffer.first(std::min<uint64_t>(own.buffer.size(), own.to - offset));
        judge(own.tally, own.client.get_into(shards_.key(id), piece, offset, own.left()), id,
              offset, piece);
      }
    }
  }

  void fetch_parts(const Fetcher& own) const {
    const std::vector<Part> wanted = parts(own.from, own.to);
    std::vector<PrefetchItem> items;
    for (const Part& part : wanted) {
      const uint64_t first = std::max(own.from, part.offset);
      const uint64_t last = std::min(own.to, part.offset + part.size);
      items.push_back({part.key, {{static_cast<int64_t>(first - part.offset), last - first}}});
    }
    const std::string writing = writing_key();
    if (const std::optional<std::string> host = must(own.client.get(writing, own.left())))
      must(own.client.prefetch(items, {own.left(), writing, {*host}}));
    must(own.client.get(writing + "/done", own.left()));
    const size_t at_once = own.buffer.size() / part_;
    for (size_t first = 0; first < items.size(); first += at_once) {
      const size_t count = std::min(at_once, items.size() - first);
      read_parts(own, std::span(wanted).subspan(first, count),
                 std::span(items).subspan(first, count));
    }
  }

  // Each may be under its own key or a spare one, and may be yet to come.
  static std::vector<Maybe<Lease>> lease_parts(const Fetcher& own, std::span<const Part> wanted) {
    std::vector<std::string_view> keys;
    for (const Part& part : wanted) keys.push_back(part.key);
    std::vector<Maybe<Lease>> leases = own.client.lease_many(keys);
    for (size_t i = 0; i < leases.size(); ++i) {
      for (int turn = 1; leases[i].ok() && !*leases[i] && own.left() > 0s; ++turn) {
        const auto spare = static_cast<uint8_t>(turn % (kSpareKeys + 1));
        leases[i] = own.client.lease(spare_key(keys[i], spare), spare == 0 ? 100ms : 0ms);
      }
    }
    return leases;
  }

  void read_parts(const Fetcher& own, std::span<const Part> wanted,
                  std::span<const PrefetchItem> items) const {
    const auto bytes_of = [&](size_t i) {
      return own.buffer.subspan(i * part_, items[i].runs[0].length);
    };
    std::vector<Maybe<Lease>> leases;
    Result<> read;
    do {
      leases = lease_parts(own, wanted);
      std::vector<SliceItem> slices;
      for (size_t i = 0; i < wanted.size(); ++i) {
        if (leases[i].ok() && *leases[i])
          slices.push_back({&**leases[i], {{items[i].runs[0], bytes_of(i)}}});
      }
      read = own.client.read_slices(slices);
    } while (!read.ok() && read.error().code == Errc::kLeaseInvalid && own.left() > 0s);
    for (size_t i = 0; i < wanted.size(); ++i) {
      Maybe<uint64_t> got;
      if (!read.ok() || !leases[i].ok()) {
        got = read.ok() ? leases[i].error() : read.error();
      } else if (*leases[i]) {
        got = std::optional(bytes_of(i).size());
      }
      judge(own.tally, got, wanted[i].shard, wanted[i].offset + items[i].runs[0].offset,
            bytes_of(i));
    }
  }

  const Settings& settings_;
  Objects shards_;
  uint64_t part_;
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
