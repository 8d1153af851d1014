// The workloads. Each reads the settings of its file in workloads/, and gives one row for each run.
#pragma once

#include <string>
#include <vector>

#include "bench/settings.h"
#include "bench/tally.h"

namespace leasehold::bench {

struct Row {
  std::string label;
  Tally tally;
};
using Rows = std::vector<Row>;

Rows run_relay(const Settings& settings);
Rows run_demo(const Settings& settings);
Rows run_sweep(const Settings& settings);
Rows run_squeeze(const Settings& settings);
Rows run_hot(const Settings& settings);
Rows run_drift(const Settings& settings);
Rows run_weights(const Settings& settings);
Rows run_census(const Settings& settings);
Rows run_get(const Settings& settings);
Rows run_large(const Settings& settings);
Rows run_holders(const Settings& settings);
Rows run_sockets(const Settings& settings);

}  // namespace leasehold::bench
