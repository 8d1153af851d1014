#include "rpc/pool.h"

#include "rpc/connection.h"

namespace leasehold::rpc {
namespace {

// Each connection counts against its node's limit. One is kept, since to greet all its clients
// again takes a node seconds.
constexpr Duration kKeepSparesFor = 10s;

}  // namespace

Pool::Pool() = default;
Pool::~Pool() = default;

std::unique_ptr<Connection> Pool::take(bool may_wait, Time now) {
  const Lock lock(mutex_);
  while (!idle_.empty() && (may_wait || !idle_.back()->dialling())) {
    std::unique_ptr<Connection> connection = std::move(idle_.back());
    idle_.pop_back();
    if (connection->still_usable(now)) return connection;
  }
  return nullptr;
}

void Pool::give_back(std::unique_ptr<Connection> connection) {
  if (connection->closed()) return;
  connection->rest();
  Pool& pool = connection->pool();
  const Lock lock(pool.mutex_);
  const auto place = connection->dialling() ? pool.idle_.begin() : pool.idle_.end();
  pool.idle_.insert(place, std::move(connection));
}

Duration Pool::tidy(Time now) {
  const Lock lock(mutex_);
  Duration later = kNever;
  for (const std::unique_ptr<Connection>& connection : idle_)
    later = std::min(later, connection->tidy(now));
  std::erase_if(idle_, [](const auto& connection) { return connection->closed(); });
  const Connection* const last_used = idle_.empty() ? nullptr : idle_.back().get();
  std::erase_if(idle_, [&](const auto& connection) {
    return connection.get() != last_used && connection->idle_for(now) >= kKeepSparesFor;
  });
  return later;
}

void Pool::clear() {
  const Lock lock(mutex_);
  idle_.clear();
}

}  // namespace leasehold::rpc
