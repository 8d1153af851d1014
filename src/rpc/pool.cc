#include "rpc/pool.h"

#include "rpc/connection.h"

namespace leasehold::rpc {
namespace {

constexpr Duration kDropTogether = 1s;

}  // namespace

Pool::Pool() = default;
Pool::~Pool() { delete last_.load(); }

std::unique_ptr<Connection> Pool::take(bool may_wait, Time now) {
  if (std::unique_ptr<Connection> last(last_.exchange(nullptr)); last && last->take_up(now))
    return last;
  const Lock lock(mutex_);
  while (!idle_.empty() && (may_wait || !idle_.back()->dialling())) {
    std::unique_ptr<Connection> connection = std::move(idle_.back());
    idle_.pop_back();
    if (connection->take_up(now)) return connection;
  }
  return nullptr;
}

void Pool::give_back(std::unique_ptr<Connection> connection) {
  if (connection->closed()) return;
  connection->rest();
  Pool& pool = connection->pool();
  if (connection->open()) connection.reset(pool.last_.exchange(connection.release()));
  if (connection) pool.keep(std::move(connection));
}

void Pool::keep(std::unique_ptr<Connection> connection) {
  const Lock lock(mutex_);
  const auto place = connection->dialling() ? idle_.begin() : idle_.end();
  idle_.insert(place, std::move(connection));
}

Duration Pool::tidy(Duration keep_spares_for, Time now) {
  const Lock lock(mutex_);
  if (Connection* const last = last_.exchange(nullptr)) idle_.emplace_back(last);
  Duration later = kNever;
  for (const std::unique_ptr<Connection>& connection : idle_)
    later = std::min(later, connection->tidy(now));
  std::erase_if(idle_, [](const auto& connection) { return connection->closed(); });
  const Connection* const last_used = idle_.empty() ? nullptr : idle_.back().get();
  std::erase_if(idle_, [&](const auto& connection) {
    if (connection.get() == last_used) return false;
    const Duration left = keep_spares_for - connection->idle_for(now);
    if (left > 0s) later = std::min(later, std::max(left, kDropTogether));
    return left <= 0s;
  });
  return later;
}

int Pool::socket_of_rings() {
  const Lock lock(mutex_);
  return !idle_.empty() && idle_.back()->has_rings() ? idle_.back()->channel().fd() : -1;
}

void Pool::clear() {
  delete last_.exchange(nullptr);
  drop_spares();
}

void Pool::drop_spares() {
  const Lock lock(mutex_);
  idle_.clear();
}

}  // namespace leasehold::rpc
