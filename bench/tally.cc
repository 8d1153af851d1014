#include "bench/tally.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

namespace leasehold::bench {
namespace {

constexpr int kPrecision = 7;  // Each power of two has 2^7 buckets.

size_t bucket_of(Duration time) {
  const auto nanos = static_cast<uint64_t>(std::max<int64_t>(time.count(), 0));
  const int shift = std::max(static_cast<int>(std::bit_width(nanos)) - kPrecision - 1, 0);
  return (static_cast<size_t>(shift) << kPrecision) + (nanos >> shift);
}

Duration top_of(size_t bucket) {
  const size_t shift = std::max<size_t>(bucket >> kPrecision, 1) - 1;
  return Duration(((bucket - (shift << kPrecision) + 1) << shift) - 1);
}

double micros(Duration time) { return static_cast<double>(time.count()) / 1e3; }

// Costs cover the whole run, so they are divided by every object put, in the window or not.
void add_costs(const Tally& tally, nlohmann::ordered_json& out) {
  const auto real = [&](const std::string& name) { return static_cast<double>(tally.count(name)); };
  const double objects = real("objects_put");
  if (objects == 0 || !tally.counts.contains("tcp_messages")) return;
  out["messages_per_object"] = real("tcp_messages") / objects;
  out["segments_per_object"] = real("tcp_segments") / objects;
  if (real("link_bytes") > 0) out["crossings"] = real("link_bytes") / real("bytes_put");
  for (const std::string cost :
       {"switches", "cpu_us", "kernel_us", "runnable_us", "blocked_us", "idle_us"}) {
    for (const char* role : {"client", "writer", "reader", "courier", "server", "helper"}) {
      const std::string name = fmt::format("{}_{}", role, cost);
      if (tally.counts.contains(name)) out[name + "_per_object"] = real(name) / objects;
    }
    // A sum that leaves out the servers would mislead.
    if (!tally.counts.contains("server_" + cost)) continue;
    out[cost + "_per_object"] =
        (real("client_" + cost) + real("server_" + cost) + real("helper_" + cost)) / objects;
  }
  const double time = real("machine_busy_us") + real("machine_idle_us") + real("machine_stolen_us");
  out["machine_cpu_us_per_object"] = real("machine_busy_us") / objects;
  for (const std::string use : {"busy", "user", "interrupts", "stolen"})
    out["machine_" + use + "_share"] = real("machine_" + use + "_us") / time;
}

// The mean of each amount over all waits, and over the slowest 1% of them.
void add_amounts(const Tally& tally, nlohmann::ordered_json& out) {
  for (const auto& [name, kinds] : tally.amounts) {
    const Histogram& waits = tally.times.at(name);
    if (waits.total() == 0) continue;
    const Duration slow = waits.quantile(0.99);
    for (const auto& [kind, weighted] : kinds) {
      const double mean =
          static_cast<double>(weighted.total()) / static_cast<double>(waits.total());
      out[fmt::format("{}_mean_{}", name, kind)] = mean;
      out[fmt::format("{}_slowest_{}", name, kind)] =
          mean * weighted.share_over(slow) / waits.share_over(slow);
    }
  }
}

void add_timelines(const Tally& tally, nlohmann::ordered_json& out) {
  for (const auto& [name, timeline] : tally.timelines) {
    for (const Histogram& second : timeline) {
      out[name + "_count_each_second"].push_back(second.total());
      out[name + "_p99_us_each_second"].push_back(micros(second.quantile(0.99)));
      out[name + "_max_us_each_second"].push_back(micros(second.quantile(1)));
    }
  }
}

}  // namespace

void Histogram::add(Duration time, uint64_t weight) {
  const size_t bucket = bucket_of(time);
  if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
  buckets_[bucket] += weight;
}

uint64_t Histogram::total() const {
  return std::accumulate(buckets_.begin(), buckets_.end(), uint64_t{0});
}

Duration Histogram::quantile(double share) const {
  const auto rank = static_cast<uint64_t>(std::ceil(share * static_cast<double>(total())));
  uint64_t seen = 0;
  for (size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    seen += buckets_[bucket];
    if (seen >= rank) return top_of(bucket);
  }
  return {};
}

double Histogram::share_over(Duration limit) const {
  const auto first = static_cast<ptrdiff_t>(std::min(bucket_of(limit), buckets_.size()));
  return std::accumulate(buckets_.begin() + first, buckets_.end(), 0.0) /
         static_cast<double>(std::max<uint64_t>(total(), 1));
}

nlohmann::json Histogram::to_json() const {
  auto pairs = nlohmann::json::array();
  for (size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    if (buckets_[bucket] > 0) pairs.push_back({top_of(bucket).count(), buckets_[bucket]});
  }
  return pairs;
}

void Histogram::add_json(const nlohmann::json& pairs) {
  for (const auto& pair : pairs) add(Duration(pair.at(0).get<int64_t>()), pair.at(1));
}

uint64_t Tally::count(const std::string& name) const {
  const auto place = counts.find(name);
  return place == counts.end() ? 0 : place->second;
}

nlohmann::json Tally::to_json() const {
  auto histograms = nlohmann::json::object();
  for (const auto& [name, histogram] : times) histograms[name] = histogram.to_json();
  nlohmann::json out = {{"counts", counts}, {"values", values}, {"times", histograms}};
  for (const auto& [name, timeline] : timelines) {
    for (const Histogram& second : timeline) out["timelines"][name].push_back(second.to_json());
  }
  for (const auto& [name, kinds] : amounts) {
    for (const auto& [kind, weighted] : kinds) out["amounts"][name][kind] = weighted.to_json();
  }
  return out;
}

double Tally::per_second(const std::string& name) const {
  return static_cast<double>(count(name)) / values.at("seconds");
}

double Tally::relayed_per_second() const {
  return std::min(per_second("puts"), per_second("objects_finished"));
}

void Tally::add_json(const nlohmann::json& other) {
  for (const auto& item : other.at("counts").items()) {
    counts[item.key()] += item.value().get<uint64_t>();
  }
  for (const auto& item : other.at("values").items()) {
    const double value = item.value().is_null() ? NAN : item.value().get<double>();
    double& kept = values.try_emplace(item.key(), value).first->second;
    kept = std::max(kept, value);
  }
  for (const auto& item : other.at("times").items()) times[item.key()].add_json(item.value());
  const nlohmann::json weighted = other.value("amounts", nlohmann::json::object());
  for (const auto& item : weighted.items()) {
    for (const auto& kind : item.value().items())
      amounts[item.key()][kind.key()].add_json(kind.value());
  }
  if (!other.contains("timelines")) return;
  for (const auto& item : other["timelines"].items()) {
    std::vector<Histogram>& timeline = timelines[item.key()];
    timeline.resize(std::max(timeline.size(), item.value().size()));
    for (size_t i = 0; i < item.value().size(); ++i) timeline[i].add_json(item.value()[i]);
  }
}

nlohmann::ordered_json Tally::figures() const {
  auto out = nlohmann::ordered_json::object();
  const auto real = [this](const std::string& name) { return static_cast<double>(count(name)); };
  if (values.contains("seconds")) {
    for (const std::string kind : {"put", "read", "pair"}) {
      if (!counts.contains(kind + "s")) continue;
      out[kind + "s_per_second"] = per_second(kind + "s");
      if (!counts.contains(kind + "_bytes")) continue;
      out[kind + "_gb_per_second"] = per_second(kind + "_bytes") / 1e9;
    }
    if (counts.contains("objects_finished")) out["relayed_per_second"] = relayed_per_second();
  }
  for (const auto& [name, histogram] : times) {
    for (const auto& [suffix, share] :
         {std::pair{"_p50_us", 0.5}, {"_p99_us", 0.99}, {"_p999_us", 0.999}, {"_max_us", 1.0}}) {
      out[name + suffix] = micros(histogram.quantile(share));
    }
  }
  if (const double operations = real("operations"); operations > 0) {
    out["client_cpu_us_per_op"] = real("client_cpu_us") / operations;
    if (values.contains("node_cpu_seconds")) {
      out["node_cpu_us_per_op"] = values.at("node_cpu_seconds") * 1e6 / operations;
    }
  }
  add_costs(*this, out);
  add_amounts(*this, out);
  add_timelines(*this, out);
  for (const char* fault : {"wrong", "failed", "lost"}) out[fault] = count(fault);
  for (const auto& [name, value] : values) out[name] = value;
  for (const auto& [name, value] : counts) out[name] = value;
  return out;
}

}  // namespace leasehold::bench
