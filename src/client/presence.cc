#include "client/presence.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/error.h"
#include "base/random.h"
#include "client/core/questions.h"
#include "client/process.h"
#include "wire/job_messages.h"

namespace leasehold::client {
namespace {

// Together these are well within the time that nodes give clients to connect again.
constexpr Duration kPresencePeriod = 2s;
constexpr Duration kPresenceTimeout = 4s;
constexpr Duration kFirstPresenceRetry = 50ms;

// A census asks only the members that are up, so no other's connection counts.
Result<> visit(Call& call, Endpoint& node, uint16_t port) {
  Questions<wire::ListJobs> question(call);
  question.add(node, wire::ListJobs{port}, kNever);
  const auto answer = question.ask()[0];
  LH_TRY(answer);
  if (answer->serving) return {};
  return Error{Errc::kUnavailable, "the node's membership has lapsed"};
}

Result<> visit_a_member(Core& core, uint64_t choice, uint16_t port) {
  Call call = Call::following_the_map(core, kPresenceTimeout);
  const auto routes = core.router.routes_of_any_cluster(call);
  LH_TRY(routes);
  std::vector<Endpoint*> up;
  for (size_t i = 0; i < (*routes)->endpoints.size(); ++i) {
    if ((*routes)->map.members[i].up) up.push_back((*routes)->endpoints[i]);
  }
  Result<> answer = up.empty() ? Error{Errc::kUnavailable, "no member is up"}
                               : visit(call, *up[choice % up.size()], port);
  if (answer.ok()) return {};
  Call again = Call::following_the_map(core, kPresenceTimeout);
  core.router.refresh(again);
  return answer;
}

// The calling thread, and those that it starts, then share no descriptor with the others.
bool take_own_descriptors() {
  constexpr long kCloseRange = 436;  // Older headers lack these two.
  constexpr unsigned kUnshare = 2;
  if (syscall(kCloseRange, 0U, ~0U, kUnshare) != 0) return false;
  // Nothing that is meant for the standard three may reach a node.
  for (int standard = 0; standard <= STDERR_FILENO; ++standard) {
    if (open("/dev/null", O_RDWR | O_CLOEXEC) != standard) return false;
  }
  return true;
}

}  // namespace

void stay_connected_apart(std::vector<std::string> seeds, ClientOptions options,
                          const std::atomic<bool>& ended) try {
  options.transport = Transport::kTcp;
  std::thread([seeds = std::move(seeds), options = std::move(options), &ended] {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);  // A handler would not find its descriptors here.
    if (!take_own_descriptors()) return;
    const std::shared_ptr<Core> core = make_core(seeds, options);
    while (!ended) std::this_thread::sleep_for(kPresencePeriod);
  }).detach();
} catch (const std::system_error&) {
  return;  // The child then counts from its first call.
}

void stay_connected(Core& core) {
  uint64_t choice = core.salt;
  Duration retry = kFirstPresenceRetry;
  SignOfLife& sign = core.sign_of_life;
  while (!rpc::Task::current()->interrupted()) {
    if (core.closed) {
      sign.close();
      for (Endpoint* node : core.router.endpoints()) node->disconnect();
      rpc::sleep(kPresencePeriod);
      continue;
    }
    sign.keep_open();
    const Result<> reached = visit_a_member(core, choice, sign.port());
    if (reached.ok()) {
      retry = kFirstPresenceRetry;
      rpc::sleep(kPresencePeriod);
      continue;
    }
    choice = random_value<uint64_t>();  // Neighbours often fail together.
    retry = reached.error().code == Errc::kUnavailable ? std::min(2 * retry, kPresencePeriod)
                                                       : kPresenceTimeout;
    rpc::sleep(retry);
  }
}

}  // namespace leasehold::client
