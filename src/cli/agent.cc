// Runs this host's agent until it is told to stop.
#include "agent/agent.h"

#include "cli/commands.h"
#include "cli/failure.h"
#include "cli/file_limit.h"
#include "cli/output.h"
#include "cli/signals.h"
#include "wire/secret.h"

namespace leasehold::cli {

void run_agent(agent::AgentOptions options, const std::string& secret_file) {
  raise_file_limit();
  if (!secret_file.empty()) options.secret = must(wire::read_secret_file(secret_file));
  const auto agent = must(agent::Agent::start(options));
  catch_stop_signals();
  print("ready " + options.name + "\n");
  while (pause_unless_stopped(1h)) {
  }
}

}  // namespace leasehold::cli
