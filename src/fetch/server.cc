#include "fetch/server.h"

#include <fmt/core.h>

#include "wire/frame_reader.h"
#include "wire/socket.h"

namespace leasehold::fetch {

class Server::Connection final : public wire::Connection {
 public:
  Connection(Server& server, wire::Channel channel, std::optional<Confinement> confinement)
      : wire::Connection(std::move(channel)),
        server_(server),
        confinement_(std::move(confinement)) {}

 private:
  size_t on_bytes(Bytes bytes) override {
    if (is_shut_out()) {
      close_after_flush();
      return bytes.size();
    }
    Bytes rest = bytes;
    while (!congested()) {
      const std::optional<wire::Frame> frame = frames_.next(rest);
      if (!frame && !frames_.oversized()) break;
      wire::Fetch fetch;
      const bool late = frame && frame->header.type == wire::Type::kLateFetch;
      if (!frame || (frame->header.type != wire::Type::kFetch && !late) ||
          !wire::decode(frame->body, fetch) ||
          fetch.extents.size() > wire::kMaxFetchExtents + (confinement_ ? 1 : 0)) {
        refuse(frame ? frame->header.id : 0,
               "malformed frame: expected a fetch of at most 4096 ranges");
        close_after_flush();
        return bytes.size();
      }
      if (fetch.caught_up) channel_.note_all_received();
      answer(frame->header.id, fetch, late);
    }
    return bytes.size() - rest.size();
  }

  // A stamp that is listed after an object's bytes is read after them. A late fetch gives that up.
  void answer(uint32_t id, const wire::Fetch& fetch, bool late) {
    const segment::Geometry& geometry = server_.segment_->geometry();
    uint64_t total = 0;
    for (const Extent& range : fetch.extents) {
      const bool names_an_object =
          confinement_ && range.length == 0 && server_.is_stamp({range.offset, sizeof(uint32_t)});
      if (!geometry.in_arena(range.offset, range.length) && !server_.is_stamp(range) &&
          !names_an_object) {
        return refuse(
            id, fmt::format("{} bytes at offset {} are out of range", range.length, range.offset));
      }
      total += range.length;
    }
    wire::append_frame(out_.text(), {.id = id}, wire::Empty{});
    server_.fetched_bytes_.fetch_add(total, std::memory_order_relaxed);
    if (confinement_) {
      copying_.emplace(*server_.segment_, *confinement_, fetch.extents);
      return copy_more();
    }
    for (const Extent& range : fetch.extents) {
      const Bytes bytes{server_.segment_->base() + range.offset, range.length};
      const bool is_stamp = !late && range.length > 0 && geometry.is_stamp(range.offset);
      is_stamp ? out_.borrow_in_order(bytes) : out_.borrow(bytes, late);
    }
  }

  void copy_more() {
    while (copying_ && !copying_->finished() && !wire::Connection::congested())
      copying_->append_some(out_.text());
    if (copying_ && copying_->finished()) copying_.reset();
  }
  void on_flushed() override { copy_more(); }
  bool congested() const override { return copying_ || wire::Connection::congested(); }

  bool is_shut_out() const { return confinement_ && !confinement_->lasts(); }
  void on_silence(Duration /*silence*/) override {
    if (is_shut_out()) close();
  }

  void refuse(uint32_t id, std::string message) {
    wire::append_frame(out_.text(), {.status = wire::Status::kInvalid, .id = id},
                       wire::Outcome{.message = std::move(message)});
  }

  Server& server_;
  std::optional<Confinement> confinement_;
  std::optional<ConfinedReply> copying_;
  wire::FrameReader frames_{wire::kMaxRequest};
};

Server::Server(std::shared_ptr<const segment::Reader> segment, SlotsUsed slots_used,
               unsigned threads)
    : segment_(std::move(segment)), slots_used_(std::move(slots_used)) {
  for (unsigned i = 0; i < threads; ++i) loops_.emplace_back("fetch", wire::Loop::Hooks{}).start();
}

bool Server::is_stamp(Extent range) const {
  const segment::Geometry& geometry = segment_->geometry();
  if (range.length != sizeof(uint32_t) || !geometry.is_stamp(range.offset)) return false;
  const uint64_t slot = (range.offset - geometry.slots_offset(0)) / segment::kSlotSize;
  return slot % geometry.slots < slots_used_(slot / geometry.slots);
}

void Server::serve(wire::Channel channel, std::optional<Confinement> confinement) {
  const auto idlest = std::min_element(
      loops_.begin(), loops_.end(),
      [](const auto& a, const auto& b) { return a.connections() < b.connections(); });
  wire::outlast_cuts(channel.socket());
  idlest->add(std::make_shared<Connection>(*this, std::move(channel), std::move(confinement)));
}

size_t Server::connections() const {
  size_t total = 0;
  for (const wire::Loop& loop : loops_) total += loop.connections();
  return total;
}

}  // namespace leasehold::fetch
