// The least that a cluster can do for `relay` with send and recv: each copy goes straight from its
// client into a server's memory, each read comes straight back, and a call is one exchange with
// each server that it needs. There are no keys, no index and no checks.
#include <sys/epoll.h>
#include <sys/socket.h>

#include "base/error.h"
#include "bench/failure.h"
#include "bench/link.h"
#include "bench/stage.h"
#include "bench/usage.h"
#include "bench/workload.h"

namespace leasehold::bench {
namespace {

struct Request {
  uint64_t put_bytes;  // These follow.
  uint64_t reply_bytes;
};

class Server {
 public:
  Server(const Listener& listener, size_t clients, size_t memory)
      : connections_(clients),
        ring_(map_memory(memory, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS)),
        size_(memory) {
    if (!ring_) give_up("cannot map {} bytes: {}", memory, errno_text());
    madvise(ring_.get(), size_, MADV_HUGEPAGE);
    std::fill_n(ring_.get(), size_, std::byte{1});
    for (Connection& connection : connections_) {
      connection.socket = listener.accept();
      watch(connection, EPOLL_CTL_ADD, EPOLLIN);
    }
  }

  // Returns when every client has hung up.
  void run() {
    std::array<epoll_event, 64> events{};
    for (size_t open = connections_.size(); open > 0;) {
      const int ready = epoll_wait(epoll_.get(), events.data(), events.size(), -1);
      for (const epoll_event& event : std::span(events).first(std::max(ready, 0))) {
        Connection& connection = *static_cast<Connection*>(event.data.ptr);
        if (!connection.blocked && !receive(connection)) {
          connection.socket = Fd();
          --open;
        } else if (connection.received == sizeof(Request) + connection.request.put_bytes) {
          reply(connection);
        }
      }
    }
  }

 private:
  struct Connection {
    Fd socket;
    Request request{};
    size_t received = 0;
    bool blocked = false;  // In the middle of a reply.
  };

  void watch(Connection& connection, int operation, uint32_t events) const {
    epoll_event event{.events = events, .data = {.ptr = &connection}};
    epoll_ctl(epoll_.get(), operation, connection.socket.get(), &event);
  }

  // A client has one request in flight, so one call takes both the header and what follows.
  bool receive(Connection& connection) {
    const size_t known = std::min(connection.received, sizeof(Request));
    std::array<iovec, 2> places{
        {{reinterpret_cast<char*>(&connection.request) + known, sizeof(Request) - known},
         {ring_.get() + written_, size_ - written_}}};
    const ssize_t size = readv(connection.socket.get(), places.data(), places.size());
    if (size <= 0) return false;
    connection.received += size;
    written_ = (written_ + size) % size_;
    return true;
  }

  void reply(Connection& connection) {
    uint64_t& left = connection.request.reply_bytes;
    for (ssize_t size = 0; left > 0 && size >= 0;) {
      size = send(connection.socket.get(), ring_.get() + read_, std::min(left, size_ - read_),
                  MSG_DONTWAIT | MSG_NOSIGNAL);
      left -= std::max<ssize_t>(size, 0);
      read_ = (read_ + std::max<ssize_t>(size, 0)) % size_;
    }
    if (std::exchange(connection.blocked, left > 0) != (left > 0))
      watch(connection, EPOLL_CTL_MOD, left > 0 ? EPOLLOUT : EPOLLIN);
    if (left == 0) connection.received = 0;
  }

  Fd epoll_{epoll_create1(EPOLL_CLOEXEC)};
  std::vector<Connection> connections_;
  Mapping ring_;
  size_t size_;
  size_t written_ = 0;
  size_t read_ = size_ / 2;
};

class Caller {
 public:
  Caller(const Settings& settings, const Objects& objects, const std::vector<Listener>& servers,
         size_t index)
      : objects_(objects),
        shards_(settings.positive("shards")),
        copies_(settings.positive("copies")),
        batch_(settings.positive("batch")),
        read_copy_(index % copies_),
        next_(index * Stage::kLane),
        chosen_(servers.size()) {
    for (const Listener& server : servers) links_.emplace_back(server.address());
  }

  // Puts two batches and reads three. Returns the bytes put.
  uint64_t relay() {
    const ObjectId first = std::exchange(next_, next_ + 2 * batch_);
    const uint64_t bytes = call(first, true) + call(first + batch_, true);
    for (const ObjectId from : {first, first + batch_, first}) call(from, false);
    return bytes;
  }

 private:
  uint64_t call(ObjectId first, bool put) {
    uint64_t total = 0;
    for (ObjectId id = first; id < first + batch_; ++id) {
      const size_t home =
          objects_.draw(objects_.group_of(id), 1) % shards_ * links_.size() / shards_;
      for (size_t copy = 0; copy < copies_; ++copy) {
        if (put || copy == read_copy_) chosen_[(home + copy) % links_.size()].push_back(id);
      }
      total += objects_.size(id);
    }
    std::byte* room = with_room(buffer_, total + links_.size());
    replies_.clear();
    for (size_t server = 0; server < links_.size(); ++server) {
      if (chosen_[server].empty()) continue;
      const uint64_t size = ask(links_[server], chosen_[server], put);
      links_[server].expect(MutableBytes(std::exchange(room, room + size), size));
      replies_.emplace_back(server, size);
      chosen_[server].clear();
    }
    Link::flush_all(links_);
    for (const auto& [server, size] : replies_) links_[server].take(size);
    return total;
  }

  // Returns the size of the reply.
  uint64_t ask(Link& link, const std::vector<ObjectId>& ids, bool put) const {
    uint64_t bytes = 0;
    for (const ObjectId id : ids) bytes += objects_.body(id, 0).size();
    const Request request{.put_bytes = put ? bytes : 0, .reply_bytes = put ? 1 : bytes + 1};
    link.add_text(as_text(std::as_bytes(std::span(&request, 1))));
    for (size_t i = 0; put && i < ids.size(); ++i) link.add_bytes(objects_.body(ids[i], 0));
    return request.reply_bytes;
  }

  const Objects& objects_;
  size_t shards_;
  size_t copies_;
  size_t batch_;
  size_t read_copy_;
  ObjectId next_;
  std::vector<Link> links_;
  std::vector<std::vector<ObjectId>> chosen_;  // For each server.
  std::vector<std::pair<size_t, uint64_t>> replies_;
  std::vector<std::byte> buffer_;
};

}  // namespace

Rows run_sockets(const Settings& settings) {
  const Objects objects(settings.count("seed"), "", settings.text("sizes"),
                        settings.count("max_size"), settings.positive("group"));
  const std::vector<Listener> servers(settings.positive("nodes"));
  Crew crew;
  crew.add(servers.size(), [&](Worker& worker) {
    Server server(servers[worker.index], settings.count("clients"), settings.positive("memory"));
    worker.start();
    server.run();
  });
  crew.add(settings.positive("clients"), [&](Worker& worker) {
    Caller caller(settings, objects, servers, worker.index);
    const Time start = worker.start();
    while (boot_time() < start + settings.time("duration")) {
      worker.tally.counts["put_bytes"] += caller.relay();
      worker.tally.counts["puts"] += 2 * settings.count("batch");
    }
    worker.tally.values["seconds"] = seconds(boot_time() - start);
  });
  const double before = machine_counters().at("tcp_messages");
  Tally tally = crew.run();
  const auto per_object = [&](auto amount) {
    return static_cast<double>(amount) / static_cast<double>(tally.count("puts"));
  };
  tally.values["messages_per_object"] = per_object(machine_counters().at("tcp_messages") - before);
  // The servers are in the crew, so its counts have them too.
  tally.values["switches_per_object"] = per_object(tally.count("client_switches"));
  tally.values["cpu_us_per_object"] = per_object(tally.count("client_cpu_us"));
  return {{"plain sockets", std::move(tally)}};
}

}  // namespace leasehold::bench
