#include "fetch/server.h"

#include <fmt/core.h>

#include "wire/frame_reader.h"
#include "wire/socket.h"

namespace leasehold::fetch {

class Server::Connection final : public wire::Connection {
 public:
  Connection(Server& server, Fd socket)
      : wire::Connection(wire::Channel(std::move(socket))), server_(server) {}

 private:
  size_t on_bytes(Bytes bytes) override {
    Bytes rest = bytes;
    while (!congested()) {
      const std::optional<wire::Frame> frame = frames_.next(rest);
      if (!frame && !frames_.oversized()) break;
      wire::Fetch fetch;
      const bool late = frame && frame->header.type == wire::Type::kLateFetch;
      if (!frame || (frame->header.type != wire::Type::kFetch && !late) ||
          !wire::decode(frame->body, fetch) || fetch.extents.size() > wire::kMaxFetchExtents) {
        refuse(frame ? frame->header.id : 0,
               "malformed frame: expected a fetch of at most 4096 ranges");
        close_after_flush();
        return bytes.size();
      }
      if (frame->header.epoch == wire::Fetch::kCaughtUp) channel_.note_all_received();
      answer(frame->header.id, fetch, late);
    }
    return bytes.size() - rest.size();
  }

  // The kernel copies the ranges in order when they are sent, so a stamp that is listed after an
  // object's bytes is read after them. A late fetch gives that up.
  void answer(uint32_t id, const wire::Fetch& fetch, bool late) {
    const segment::Geometry& geometry = server_.segment_->geometry();
    uint64_t total = 0;
    for (const Extent& range : fetch.extents) {
      const bool stamp = range.length == sizeof(uint32_t) && geometry.is_stamp(range.offset);
      if (!stamp && !geometry.in_arena(range.offset, range.length)) {
        return refuse(
            id, fmt::format("{} bytes at offset {} are out of range", range.length, range.offset));
      }
      total += range.length;
    }
    wire::append_frame(out_.text(), {.id = id}, wire::Empty{});
    for (const Extent& range : fetch.extents)
      out_.borrow({server_.segment_->base() + range.offset, range.length}, late);
    server_.fetched_bytes_.fetch_add(total, std::memory_order_relaxed);
  }

  void refuse(uint32_t id, std::string message) {
    wire::append_frame(out_.text(), {.status = wire::Status::kInvalid, .id = id},
                       wire::Outcome{.message = std::move(message)});
  }

  Server& server_;
  wire::FrameReader frames_{wire::kMaxRequest};
};

Server::Server(std::shared_ptr<const segment::Reader> segment, unsigned threads,
               std::string local_socket)
    : segment_(std::move(segment)),
      threads_(threads),
      stations_(std::move(local_socket), wire::Role::kFetch) {
  for (unsigned i = 0; i < threads; ++i) loops_.emplace_back("fetch", wire::Loop::Hooks{}).start();
}

// Connections move between the loops, so all stop before any is destroyed.
Server::~Server() {
  for (wire::Loop& loop : loops_) loop.stop();
}

Result<> Server::add_station(int core) {
  loops_.emplace_back("fetch", wire::Loop::Hooks{}).start();
  return stations_.open(loops_.back(), core);
}

void Server::serve(Fd socket, const wire::Hello& hello) {
  const auto idlest = std::min_element(
      loops_.begin(), loops_.begin() + threads_,
      [](const auto& a, const auto& b) { return a.connections() < b.connections(); });
  wire::outlast_cuts(socket);
  const auto connection = std::make_shared<Connection>(*this, std::move(socket));
  idlest->add(connection);
  stations_.enrol(hello, connection);
}

size_t Server::connections() const {
  size_t total = 0;
  for (const wire::Loop& loop : loops_) total += loop.connections();
  return total;
}

}  // namespace leasehold::fetch
