// Zipf reads over a hot set that moves, with a put after each miss. Clients draw numbered batches
// from one counter, and a batch depends only on its number, so an exact LRU can replay the run.
#include <algorithm>
#include <cmath>
#include <list>

#include "bench/failure.h"
#include "bench/leases.h"
#include "bench/stage.h"
#include "bench/workload.h"

namespace leasehold::bench {
namespace {

class Trace {
 public:
  struct Step {
    uint64_t key;
    bool overwrite;
  };

  Trace(const Settings& settings, const Objects& objects)
      : objects_(objects),
        top_keys_(settings.positive("top_keys")),
        move_every_(settings.positive("move_every")),
        overwrite_share_(settings.number("overwrite_share")),
        weights_(settings.positive("keys")) {
    if (top_keys_ >= weights_.size()) give_up("top_keys must be fewer than keys");
    const double exponent = settings.number("zipf");
    double sum = 0;
    for (size_t rank = 0; rank < weights_.size(); ++rank) {
      weights_[rank] = sum += std::pow(static_cast<double>(rank + 1), -exponent);
    }
  }

  // The top keys stay on top. Below them, a cold key jumps to the front at each move.
  Step at(uint64_t step) const {
    const double point = fraction(objects_.draw(step, 1)) * weights_.back();
    uint64_t key = std::lower_bound(weights_.begin(), weights_.end(), point) - weights_.begin();
    if (key >= top_keys_) {
      const uint64_t moving = weights_.size() - top_keys_;
      key = top_keys_ + (key - top_keys_ + moving - step / move_every_ % moving) % moving;
    }
    return {key, fraction(objects_.draw(step, 2)) < overwrite_share_};
  }

 private:
  const Objects& objects_;
  uint64_t top_keys_;
  uint64_t move_every_;
  double overwrite_share_;
  std::vector<double> weights_;  // Cumulative.
};

class Hot {
 public:
  explicit Hot(const Settings& settings)
      : stage_(settings),
        objects_(stage_.objects()),
        trace_(settings, objects_),
        first_(Stage::take_lanes(1)),
        batch_(settings.positive("batch")),
        top_keys_(settings.count("top_keys")),
        warm_(settings.positive("operations") / 2 / batch_ * batch_),
        end_(warm_ + settings.count("operations")) {}

  Tally run() {
    stage_.fill(objects_);
    stage_.load(objects_, first_, top_keys_, true);
    Crew crew;
    crew.add(settings().positive("clients"), [this](Worker& worker) { serve(worker); });
    if (settings().text("store") == "leasehold" && settings().count("holders") > 0) {
      crew.add(1, [this](Worker& worker) { hold(worker); });
    }
    Tally tally = stage_.measure(crew);
    tally.values["hit_ratio"] = static_cast<double>(tally.count("hits")) /
                                static_cast<double>(std::max<uint64_t>(tally.count("reads"), 1));
    tally.values["lru_hit_ratio"] = lru_hit_ratio(static_cast<uint64_t>(stage_.capacity()));
    return tally;
  }

 private:
  const Settings& settings() const { return stage_.settings(); }

  void serve(Worker& worker) const {
    Session session(settings(), objects_, worker.tally);
    const double rate = settings().number("rate");
    const Time start = worker.start();
    Time measured_from = kNever;
    for (uint64_t step = 0; (step = next_->fetch_add(batch_)) < end_;) {
      const Time due =
          rate > 0 ? start + from_seconds(static_cast<double>(step) / rate) : boot_time();
      wait_until(due);
      if (step >= warm_) measured_from = std::min(measured_from, due);
      serve_batch(session, step, due, worker.tally);
    }
    if (measured_from != kNever)
      worker.tally.values["seconds"] = seconds(boot_time() - measured_from);
  }

  void serve_batch(Session& session, uint64_t from, Time due, Tally& tally) const {
    std::vector<uint64_t> keys;
    keys.reserve(batch_);
    for (uint64_t step = from; step < from + batch_; ++step) {
      const auto [key, overwrite] = trace_.at(step);
      if (overwrite) {
        session.add_put(first_ + key, {.wait = 1s}, step);
      } else {
        session.add_read(first_ + keys.emplace_back(key));
      }
    }
    const auto ops = session.read();
    uint64_t hits = 0;
    uint64_t bytes = 0;
    for (size_t i = 0; i < ops.size(); ++i) {
      if (ops[i].outcome == Outcome::kMiss) {
        session.add_put(first_ + keys[i], {.wait = 1s});
        // These are read and overwritten far too often to be evicted.
        if (keys[i] < top_keys_) ++tally.counts["lost"];
      } else {
        ++hits;
        bytes += ops[i].size;
      }
    }
    if (from >= warm_) {
      tally.times["read_wait"].add(session.arrival() - due, ops.size());
      tally.counts["reads"] += ops.size();
      tally.counts["read_bytes"] += bytes;
      tally.counts["hits"] += hits;
    }
    session.put_all();
  }

  // Keeps `holders` leases on each top key, moving on to new versions as they come.
  void hold(Worker& worker) const {
    const Client client = open_client(settings());
    std::vector<std::vector<Lease>> held(top_keys_);
    worker.start();
    for (uint64_t turn = 0; next_->load() < end_; ++turn) {
      const ObjectId id = first_ + turn % top_keys_;
      const std::string key = objects_.key(id);
      std::vector<Lease> leases;
      const std::vector<std::string_view> keys(settings().count("holders"), key);
      worker.tally.counts["lost"] += lease_all(client, keys, leases);
      std::vector<Lease>& older = held[turn % top_keys_];
      if (!older.empty()) check_lease(older.back(), objects_, id, worker.tally);
      client.release_many(older);
      older = std::move(leases);
      wait_until(boot_time() + 10ms);
    }
  }

  // With room for `memory` payload bytes and no overhead.
  double lru_hit_ratio(uint64_t memory) const {
    std::list<uint64_t> order;
    std::vector<std::list<uint64_t>::iterator> places(settings().count("keys"), order.end());
    uint64_t used = 0;
    double reads = 0;
    double hits = 0;
    const auto touch = [&](uint64_t key) {
      if (places[key] != order.end()) return order.splice(order.begin(), order, places[key]);
      places[key] = order.insert(order.begin(), key);
      for (used += objects_.size(first_ + key); used > memory; order.pop_back()) {
        used -= objects_.size(first_ + order.back());
        places[order.back()] = order.end();
      }
    };
    // As in the run, a batch's reads come before its puts.
    std::vector<uint64_t> keys;
    for (uint64_t from = 0; from < end_; from += batch_, keys.clear()) {
      for (uint64_t step = from; step < from + batch_; ++step) {
        const auto [key, overwrite] = trace_.at(step);
        keys.push_back(key);
        if (overwrite || from < warm_) continue;
        reads += 1;
        hits += places[key] != order.end() ? 1 : 0;
      }
      std::for_each(keys.begin(), keys.end(), touch);
    }
    return hits / std::max(reads, 1.0);
  }

  Stage stage_;
  Objects objects_;
  Trace trace_;
  ObjectId first_;
  uint64_t batch_;
  uint64_t top_keys_;
  uint64_t warm_;  // Steps before this one are not measured.
  uint64_t end_;
  Shared<std::atomic<uint64_t>> next_;
};

}  // namespace

Rows run_hot(const Settings& settings) { return {{"hot", Hot(settings).run()}}; }

}  // namespace leasehold::bench
