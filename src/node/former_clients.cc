#include "node/former_clients.h"

#include <poll.h>

#include "base/error.h"
#include "wire/socket.h"

namespace leasehold::node {
namespace {

constexpr size_t kDialledAtOnce = 128;
constexpr Duration kTimeToAnswerADial = 1500ms;
constexpr Duration kTimeToHangUp = 3s;  // A client that runs does so every 2 s.

bool has_answered(const Fd& socket, Time deadline) {
  std::ignore = wire::await(socket, POLLOUT, deadline);
  pollfd entry{.fd = socket.get(), .events = POLLOUT};
  return poll(&entry, 1, 0) == 1 && entry.revents == POLLOUT;
}

// A port that speaks or hangs up is another program's, or that of a client which can come itself.
bool stays_silent(const Fd& socket, Time deadline) {
  std::ignore = wire::await(socket, POLLIN, deadline);
  pollfd entry{.fd = socket.get(), .events = POLLIN};
  return poll(&entry, 1, 0) == 0;
}

Result<Fd> begin_to_dial(const std::string& address) {
  Result<wire::Connector> connector = wire::Connector::to(address, /*only_numeric=*/true);
  LH_TRY(connector);
  return connector->begin_next();
}

}  // namespace

FormerClients::FormerClients(segment::Memory& memory, cluster::Jobs& jobs)
    : jobs_(jobs), memo_(memory, segment::Memo::Topic::kClients) {
  if (!wire::decode(memo_.text(), former_)) former_.clear();
  jobs_.may_have_client = [this](uint64_t job) {
    const Lock lock(mutex_);
    return std::ranges::count(former_, job, &Port::job) > 0;
  };
}

std::function<void(uint16_t)> FormerClients::watch(uint64_t job, std::string host) {
  const std::shared_ptr<Port> own(new Port{job}, [this](const Port* ended) {
    if (!ended->address.empty()) count(*ended, -1);
    delete ended;
  });
  return [this, own, host = std::move(host)](uint16_t port) {
    if (!own->address.empty()) return;
    own->address = wire::HostPort{host, port}.text();
    count(*own, 1);
  };
}

void FormerClients::stop() {
  const Lock lock(mutex_);
  stopped_ = true;
}

void FormerClients::count(const Port& port, int change) {
  const Lock lock(mutex_);
  if (stopped_) return;
  std::erase(former_, port);
  if ((connections_[port] += change) == 0) connections_.erase(port);
  keep();
}

void FormerClients::keep() {
  std::vector<Port> all = former_;
  for (const auto& [port, connections] : connections_) all.push_back(port);
  memo_.replace(wire::encode(all));
}

void FormerClients::look() {
  const wire::JobReport report = jobs_.describe();
  if (!report.serving) return;
  for (const wire::ReportedJob& job : report.jobs) {
    if (job.awaits_clients && any_lives(job.record.nonce)) jobs_.note_former(job.record.nonce);
  }
  const std::shared_ptr<const cluster::JobTable> table = jobs_.current();
  std::erase_if(held_, [&](const auto& each) { return table->with_nonce(each.first) == nullptr; });
  const Lock lock(mutex_);
  std::erase_if(former_, [&](const Port& port) { return table->with_nonce(port.job) == nullptr; });
}

// Each new connection would stay in a paused client's queue, until that is full.
bool FormerClients::any_lives(uint64_t job) {
  if (const auto held = held_.find(job); held != held_.end()) {
    if (stays_silent(held->second, boot_time())) return true;
    held_.erase(held);
  }
  std::vector<std::pair<Port, Result<Fd>>> dials;
  {
    const Lock lock(mutex_);
    for (const Port& port : former_) {
      if (port.job == job && dials.size() < kDialledAtOnce)
        dials.emplace_back(port, begin_to_dial(port.address));
    }
  }
  const Time deadline = boot_time() + kTimeToAnswerADial;
  for (auto& [port, socket] : dials) {
    if (socket.ok() && has_answered(*socket, deadline) &&
        stays_silent(*socket, deadline + kTimeToHangUp)) {
      held_[job] = std::move(*socket);  // Keepalives end it if the host goes.
      return true;
    }
    const Lock lock(mutex_);
    std::erase(former_, port);
  }
  return false;
}

}  // namespace leasehold::node
