// A run's results as a table or as JSON. The JSON carries each row's tally, so reports from several
// machines merge exactly.
#pragma once

#include <string>

#include "bench/workload.h"

namespace leasehold::bench {

struct Report {
  std::string workload;
  Settings settings;
  Rows rows;

  // Adds up, row by row, the reports in these files. It keeps the settings of the first.
  static Report merge(const std::vector<std::string>& paths);

  std::string json() const;
  // The figures named in the setting `show` go down the page, and the rows across.
  std::string table() const;
};

}  // namespace leasehold::bench
