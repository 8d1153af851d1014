// What a run measured, in a form that adds up across processes and machines. Percentiles are only
// taken after adding.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "leasehold/types.h"

namespace leasehold::bench {

inline double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }
inline Duration from_seconds(double count) { return Duration(static_cast<int64_t>(count * 1e9)); }

// Times, each rounded up by less than 1%.
class Histogram {
 public:
  void add(Duration time, uint64_t weight = 1);
  uint64_t total() const;
  Duration quantile(double share) const;
  double share_over(Duration limit) const;

  // As [nanoseconds, count] pairs.
  nlohmann::json to_json() const;
  void add_json(const nlohmann::json& pairs);

 private:
  std::vector<uint64_t> buckets_;
};

struct Tally {
  std::map<std::string, uint64_t> counts;  // These add up.
  std::map<std::string, double> values;    // Of these, the highest is kept.
  std::map<std::string, Histogram> times;
  std::map<std::string, std::vector<Histogram>> timelines;  // Times again, for each second.
  // For a name in `times`, the same times weighted by some amount, such as their calls' bytes.
  std::map<std::string, std::map<std::string, Histogram>> amounts;

  uint64_t count(const std::string& name) const;
  double per_second(const std::string& name) const;
  // Writers can outrun readers for a moment, so this counts only what both have done.
  double relayed_per_second() const;
  nlohmann::json to_json() const;
  void add_json(const nlohmann::json& other);
  // Rates, percentiles and costs, followed by the plain counts and values.
  nlohmann::ordered_json figures() const;
};

}  // namespace leasehold::bench
