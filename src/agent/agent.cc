#include "agent/agent.h"

#include "agent/local_client.h"
#include "base/error.h"
#include "base/host.h"
#include "base/limits.h"
#include "wire/gate.h"
#include "wire/secret.h"

namespace leasehold::agent {
namespace {

constexpr size_t kMaxName = 64;
constexpr size_t kMaxClients = 65536;
constexpr uint64_t kReplyRing = 512 * kKiB;  // Replies carry values.
constexpr unsigned kCoresForAThread = 4;

}  // namespace

// Clients spread the nodes over the threads, so that each node has one connection.
struct Agent::Thread {
  explicit Thread(const wire::Credentials& credentials) : uplinks(loop, credentials) {}
  ~Thread() {
    gate.reset();
    loop.stop();
  }

  wire::Loop loop{"agent", {[this] { uplinks.watch(); }, Uplinks::kWatchEvery}};
  Uplinks uplinks;
  std::unique_ptr<wire::Gate> gate;
};

Agent::~Agent() = default;

Result<std::unique_ptr<Agent>> Agent::start(const AgentOptions& options) {
  if (options.name.empty() || options.name.size() > kMaxName)
    return fail(Errc::kInvalidArgument, "an agent's name has 1 to {} bytes", kMaxName);
  LH_TRY(wire::check_secret(options.secret));
  const size_t threads = std::clamp<size_t>(
      options.threads != 0 ? options.threads : Limits().cores() / kCoresForAThread, 1,
      wire::kMaxAgentThreads);
  auto agent = std::make_unique<Agent>();
  // Clients count the sockets from the first, so that one is bound last.
  for (size_t number = threads; number-- > 0;) {
    Thread& thread = *agent->threads_.emplace_back(
        std::make_unique<Thread>(wire::Credentials{options.secret, "agent@" + host_name()}));
    thread.loop.start();
    auto gate =
        wire::Gate::open(Fd(), {.secret = options.secret,
                                .local_name = wire::agent_socket(options.name, geteuid(), number),
                                .reply_ring = kReplyRing,
                                .max_connections = kMaxClients,
                                .connections = [&thread] { return thread.loop.connections(); },
                                .admit =
                                    [&thread](wire::Channel channel, const wire::Hello& hello) {
                                      thread.loop.add(std::make_shared<LocalClient>(
                                          std::move(channel), hello.name, thread.uplinks));
                                    }});
    if (!gate.ok()) {
      return fail(Errc::kInvalidArgument, "cannot start the agent '{}': {}; is it running already?",
                  printable(options.name), gate.error().message);
    }
    thread.gate = *std::move(gate);
  }
  return agent;
}

}  // namespace leasehold::agent
