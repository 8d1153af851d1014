#include "bench/command.h"

#include <CLI/CLI.hpp>

namespace leasehold::bench {

void add_command(CLI::App& app) {
  app.add_subcommand("bench", "Run a benchmark workload")->require_subcommand(1);
}

}  // namespace leasehold::bench
