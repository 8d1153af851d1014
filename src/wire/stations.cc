#include "wire/stations.h"

#include <sched.h>

#include <condition_variable>

#include "base/error.h"
#include "wire/socket.h"

namespace leasehold::wire {
namespace {

constexpr Duration kLookEvery = 20ms;

std::string name_of(std::string_view local_socket, Role role, int core) {
  return fmt::format("{}/{}/{}", local_socket, static_cast<int>(role), core);
}

}  // namespace

uint64_t ticket_of(const Nonce& from_hello) {
  uint64_t ticket = 0;
  std::memcpy(&ticket, from_hello.data(), sizeof ticket);
  return ticket;
}

std::vector<int> usable_cores() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

bool summon(std::string_view local_socket, Role role, int core, Summons summons) {
  return send_datagram(name_of(local_socket, role, core), encode(summons));
}

Result<> Stations::open(Loop& loop, int core) {
  Result<Fd> socket = bind_datagrams(name_of(local_socket_, role_, core));
  LH_TRY(socket);
  loop.station(core, *std::move(socket),
               [this, &loop](std::string_view datagram) { answer(loop, datagram); });
  if (!watcher_.joinable())
    watcher_ = std::jthread([this](const std::stop_token& stop) { watch(stop); });
  const Lock lock(watch_mutex_);
  watched_.push_back({&loop});
  return {};
}

void Stations::watch(const std::stop_token& stop) {
  std::condition_variable_any stopping;
  const Lock lock(watch_mutex_);
  while (
      !stopping.wait_for(watch_mutex_, stop, kLookEvery, [&] { return stop.stop_requested(); })) {
    for (auto& [loop, turn_due] : watched_) {
      const std::optional<uint64_t> before = std::exchange(turn_due, loop->turn_due());
      if (turn_due && turn_due == before) loop->pin().lift();
    }
  }
}

void Stations::enrol(const Hello& hello, const std::shared_ptr<Connection>& connection) {
  const Lock lock(mutex_);
  if (tickets_.size() >= prune_at_) {
    absl::erase_if(tickets_, [](const auto& entry) { return entry.second.expired(); });
    prune_at_ = tickets_.size() + tickets_.size() / 4 + 16;
  }
  tickets_.try_emplace(ticket_of(hello.nonce), connection);
}

void Stations::answer(Loop& loop, std::string_view datagram) {
  Summons summons;
  if (!decode(datagram, summons)) return;
  std::shared_ptr<Connection> connection;
  {
    const Lock lock(mutex_);
    if (const auto found = tickets_.find(summons.ticket); found != tickets_.end())
      connection = found->second.lock();
  }
  if (!connection) return;
  ++summonses_;
  if (summons.stay) loop.pin().restore();
  connection->move_to(summons.stay ? &loop : nullptr);
}

}  // namespace leasehold::wire
