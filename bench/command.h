// The `leasehold bench` subcommand.
#pragma once

namespace CLI {
class App;
}

namespace leasehold::bench {

// Adds `bench` to `app`. It runs from a CLI11 callback while `app` parses, before any thread may
// have started, and reports a failure by throwing CLI::RuntimeError with the exit code.
void add_command(CLI::App& app);

}  // namespace leasehold::bench
