// The least that a cluster can do for `relay` with plain sockets: each copy goes straight from its
// client into a server's memory, each read comes straight back, and a call is one exchange with
// each server that it needs. There are no keys, no index and no checks.
#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include "base/error.h"
#include "base/units.h"
#include "bench/failure.h"
#include "bench/link.h"
#include "bench/stage.h"
#include "bench/usage.h"
#include "bench/workload.h"

namespace leasehold::bench {
namespace {

constexpr size_t kWarmBytes = 512 * kKiB;  // The size of a pipe, and of the source of puts.

struct Request {
  uint64_t put_bytes;  // These follow.
  uint64_t reply_bytes;
};

// Memory to receive into and send from. Nobody looks at its bytes.
class Memory {
 public:
  Memory(const Settings& settings, size_t size)
      : bytes_(map_memory(size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS)),
        size_(size),
        refer_from_(settings.count("refer_from")) {
    if (!bytes_) give_up("cannot map {} bytes: {}", size, errno_text());
    madvise(bytes_.get(), size, settings.flag("huge_pages") ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
    std::fill_n(bytes_.get(), size, std::byte{1});
    if (refer_from_ == 0) return;
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), O_CLOEXEC) != 0) give_up("cannot make a pipe: {}", errno_text());
    pipe_ = {Fd(ends[0]), Fd(ends[1])};
    if (fcntl(ends[0], F_SETPIPE_SZ, kWarmBytes) < 0)
      give_up("cannot widen a pipe: {}", errno_text());
  }

  size_t size() const { return size_; }
  iovec from(size_t offset) const { return {bytes_.get() + offset, size_ - offset}; }
  bool refers(uint64_t size) const { return refer_from_ > 0 && size >= refer_from_; }

  // Returns how much was sent, which is 0 if the socket is full.
  size_t send(const Fd& socket, size_t offset, size_t most) {
    const iovec piece{bytes_.get() + offset, std::min(most, size_ - offset)};
    const ssize_t sent = refers(most) ? refer(socket, piece)
                                      : ::send(socket.get(), piece.iov_base, piece.iov_len, 0);
    if (sent < 0 && errno != EAGAIN) give_up("cannot send: {}", errno_text());
    return std::max<ssize_t>(sent, 0);
  }

 private:
  // What a full socket leaves in the pipe goes to whichever is next.
  ssize_t refer(const Fd& socket, iovec piece) {
    const size_t wanted = piece.iov_len;
    piece.iov_len -= std::min(piped_, wanted);
    piped_ += std::max<ssize_t>(vmsplice(pipe_[1].get(), &piece, 1, SPLICE_F_NONBLOCK), 0);
    const ssize_t sent =
        splice(pipe_[0].get(), nullptr, socket.get(), nullptr, std::min(piped_, wanted), 0);
    piped_ -= std::max<ssize_t>(sent, 0);
    return sent;
  }

  Mapping bytes_;
  size_t size_;
  uint64_t refer_from_;
  std::array<Fd, 2> pipe_;
  size_t piped_ = 0;
};

class Server {
 public:
  Server(const Settings& settings, const Listener& listener)
      : connections_(settings.positive("clients")), ring_(settings, settings.positive("memory")) {
    for (Connection& connection : connections_) {
      connection.socket = listener.accept();
      fcntl(connection.socket.get(), F_SETFL, O_NONBLOCK);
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
         ring_.from(written_)}};
    const ssize_t size = readv(connection.socket.get(), places.data(), places.size());
    if (size <= 0) return false;
    connection.received += size;
    written_ = (written_ + size) % ring_.size();
    return true;
  }

  void reply(Connection& connection) {
    uint64_t& left = connection.request.reply_bytes;
    for (size_t size = 1; left > 0 && size > 0; left -= size) {
      size = ring_.send(connection.socket, read_, left);
      read_ = (read_ + size) % ring_.size();
    }
    if (std::exchange(connection.blocked, left > 0) != (left > 0))
      watch(connection, EPOLL_CTL_MOD, left > 0 ? EPOLLOUT : EPOLLIN);
    if (left == 0) connection.received = 0;
  }

  Fd epoll_{epoll_create1(EPOLL_CLOEXEC)};
  std::vector<Connection> connections_;
  Memory ring_;
  size_t written_ = 0;
  size_t read_ = ring_.size() / 2;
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
        source_(settings, kWarmBytes),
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
  uint64_t ask(Link& link, const std::vector<ObjectId>& ids, bool put) {
    uint64_t bytes = 0;
    for (const ObjectId id : ids) bytes += objects_.body(id, 0).size();
    const Request request{.put_bytes = put ? bytes : 0, .reply_bytes = put ? 1 : bytes + 1};
    if (source_.refers(request.put_bytes)) {
      send(link.socket().get(), &request, sizeof request, MSG_MORE);
      while (bytes > 0) bytes -= source_.send(link.socket(), 0, bytes);
      return request.reply_bytes;
    }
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
  Memory source_;  // Of puts by reference. It stays in the cache, as the pool of `objects_` does.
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
    Server server(settings, servers[worker.index]);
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
