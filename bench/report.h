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
  // Of a merged report: each machine's last row, by its number, and what it had to go without.
  std::multimap<uint64_t, Tally> machines;
  std::vector<std::string> missing;

  // Adds up, row by row, the reports in these files. It keeps the settings of the first. A file
  // that is absent or cut short is missing, and so is a machine that has no file.
  static Report merge(const std::vector<std::string>& paths);

  std::string json() const;
  // The figures named in the setting `show` go down the page, and the rows across.
  std::string table() const;
};

}  // namespace leasehold::bench
