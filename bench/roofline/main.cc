// A model of the least that the main job can cost over TCP. It keeps two copies, grants leases and
// checks checksums. It has no membership, retries, waiting for room or restart, and it believes
// whatever it is sent. bench/peers/compare.sh runs it, and bench/model_store.cc is its client.
#include <CLI/CLI.hpp>
#include <csignal>

#include "bench/roofline/model_node.h"

int main(int count, char** arguments) try {
  leasehold::bench::ModelNode::Options options;
  CLI::App app("One node of the roofline model");
  app.add_option("--listen", options.listen)->required();
  app.add_option("--next", options.next, "The node that writes are passed to");
  app.add_flag("--next-is-index", options.next_is_index, "Pass it places, and not values");
  app.add_option("--memory", options.memory, "In bytes")->required();
  app.add_option("--objects", options.objects)->required()->check(CLI::Range(2, 1 << 30));
  CLI11_PARSE(app, count, arguments);
  std::signal(SIGPIPE, SIG_IGN);
  leasehold::bench::ModelNode(options).run();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
