#include "rpc/agent_link.h"

#include "base/error.h"
#include "rpc/agent_connection.h"
#include "wire/local_socket.h"

namespace leasehold::rpc {
namespace {

constexpr Duration kLookAgainAfter = 2s;
constexpr Duration kGreetingTime = 250ms;

}  // namespace

// Any user can bind a free abstract name, and could pass a proof that is sent there on to a node.
Result<Fd> AgentLink::connect(uid_t user, size_t thread) const {
  Result<Fd> socket = wire::connect_local(wire::agent_socket(name_, user, thread));
  if (socket.ok() && !wire::is_own_user(*socket))
    return Error{Errc::kUnauthorized, "another user has bound the agent's socket"};
  return socket;
}

size_t AgentLink::count_threads() {
  for (const uid_t user : {geteuid(), uid_t{0}}) {
    size_t threads = 0;
    while (threads < wire::kMaxAgentThreads && connect(user, threads).ok()) ++threads;
    user_ = user;
    if (threads > 0) return threads;
  }
  return 0;
}

Result<wire::Channel> AgentLink::dial(size_t thread, Time now) const {
  Result<wire::Dialed> dialed =
      wire::greet(connect(user_, thread), wire::Role::kControl, credentials_, now + kGreetingTime);
  LH_TRY(dialed);
  if (dialed->files.size() != 1) return Error{Errc::kUnavailable, "no rings came"};
  Result<wire::Rings> rings = wire::Rings::map(dialed->files[0], wire::Side::kClient);
  LH_TRY(rings);
  return wire::Channel(std::move(dialed->socket), *std::move(rings));
}

Connection* AgentLink::connection(Reactor& reactor, size_t place, bool may_dial, Time now,
                                  Effect effect) {
  size_t threads = threads_;
  if (threads == 0) {
    if (!may_dial || std::chrono::abs(now - failed_at_.load()) < kLookAgainAfter) return nullptr;
    failed_at_ = now;
    threads_ = threads = count_threads();
    if (threads == 0) return nullptr;
  }
  Pool& pool = pools_[place % threads];
  Connection* const found = reactor.find(pool, false, now, effect);
  if (found != nullptr || !may_dial) return found;
  Result<wire::Channel> channel = dial(place % threads, boot_time());
  if (channel.ok())
    return &reactor.adopt(std::make_unique<AgentConnection>(*this, pool, *std::move(channel), now));
  note_failure(boot_time());
  return nullptr;
}

void AgentLink::note_failure(Time now) {
  failed_at_ = now;
  threads_ = 0;
}

Duration AgentLink::tidy(Time now) {
  Duration later = kNever;
  for (Pool& pool : pools_) later = std::min(later, pool.tidy(now));
  return later;
}

}  // namespace leasehold::rpc
