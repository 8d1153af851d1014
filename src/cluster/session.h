// One client's or peer's stream of requests, after the handshake: bytes in, replies out.
// Nothing that a client sends is trusted, and all that it can make the node hold is bounded.
#pragma once

#include <functional>

#include "cluster/engine.h"
#include "wire/frame_reader.h"

namespace leasehold::cluster {

// Read by other threads, for statistics.
struct SessionCounts {
  std::atomic<uint64_t> grants{0};
  std::atomic<uint64_t> releases{0};
};

class Session {
 public:
  struct Ports {
    std::string& out;  // Replies are appended here.
    std::weak_ptr<Outlet> outlet;
    std::function<bool()> congested;
    // Answers kStats and kAdmin, which may take a while.
    std::function<void(wire::Type, std::string json, Waiter)> delegate;
    SessionCounts& counts;
  };

  Session(Engine& engine, wire::Role role, Ports ports)
      : engine_(engine), role_(role), ports_(std::move(ports)) {}

  // Gives how many bytes it used, which is all of them unless the output is congested.
  size_t feed(Context& context, Bytes bytes);
  void reply(uint32_t id, wire::Status status, Version version = 0, std::string message = {});

  // Once true, the connection must be closed. The reason is in the output.
  bool broken() const { return broken_; }
  bool within_request() const { return incoming_.has_value() || frames_.within_frame(); }

 private:
  // A put whose bytes are still arriving.
  struct Incoming {
    Upload upload;
    bool answered = false;
    bool found_key = false;  // It is if-absent, and has taken no room.
    uint64_t missing = 0;
    uint64_t landed = 0;     // Of the value, in its room.
    uint64_t passed_on = 0;  // Of those.
    size_t extent = 0;
    uint64_t filled = 0;  // Of that extent.
    std::string digest;
  };

  static void bump(std::atomic<uint64_t>& counter) {
    counter.store(counter.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  }

  // These are false if `frame` is malformed. They may take more frames from `rest`.
  bool dispatch(Context& context, const wire::Frame& frame, Bytes& rest);
  bool serve_lookups(Context& context, const wire::Frame& frame, Bytes& rest);
  bool serve_releases(Context& context, const wire::Frame& frame, Bytes& rest);
  bool serve_hints(Context& context, const wire::Frame& frame, Bytes& rest);
  template <typename Request>
  bool handle(Context& context, const wire::Frame& frame);
  template <typename Body>
  void answer(uint32_t id, const Body& body) {
    wire::append_frame(ports_.out, {.id = id, .epoch = engine_.replica.epoch()}, body);
  }
  void answer_read(uint32_t id, wire::Status status);
  void answer_key(Context& context, uint32_t id, std::string_view key, wire::Status status);
  // If it is false, the request has been answered.
  bool accept_key(uint32_t id, std::string_view key);
  std::string objection_to(const wire::Write& write) const;
  std::string objection_to_size(uint64_t size) const;
  bool holds(Context& context, const Key& key);
  std::optional<Waiter> defer(uint32_t id);
  bool look_up(Context& context, uint32_t id, const wire::Lookup& request, uint64_t hash,
               wire::Grant& grant);
  void answer_inline(Context& context, uint32_t id, const wire::Grant& grant);
  void take_room(Context& context, Incoming& incoming);
  void receive_value(Context& context, Bytes& bytes);
  void submit(Context& context, Upload upload);
  bool submit_arrived(Context& context);  // False if there were none.

  // session_pieces.cc
  void begin_piece(Context& context, Incoming& piece);
  void end_piece(Incoming& piece);
  void pass_on(Context& context, Incoming& incoming);
  void submit_pieces(Context& context, Upload upload);

  void on(Context& context, uint32_t id, const wire::Ping& request);
  void send_map(const wire::Header& request);
  void on(Context& context, uint32_t id, const wire::Renew& request);
  void on(Context& context, uint32_t id, const wire::Contains& request);
  void on(Context& context, uint32_t id, const wire::Concede& request);
  void on(Context& context, uint32_t id, const wire::Watch& request);
  void on(Context& context, uint32_t id, const wire::Enlist& request);
  void on(Context& context, uint32_t id, const wire::List& request);
  void on(Context& context, uint32_t id, wire::Write& write);
  void on(Context& context, uint32_t id, const wire::Reserve& request);
  void on(Context& context, uint32_t id, const wire::Cancel& request);
  void on(Context& context, uint32_t id, const wire::StatsRequest& request);
  void on(Context& context, uint32_t id, const wire::Admin& request);

  Engine& engine_;
  wire::Role role_;
  Ports ports_;
  wire::FrameReader frames_{wire::kMaxRequest};
  std::optional<Incoming> incoming_;
  uint64_t drained_ = 0;  // Objects whose last holder released in this feed().
  bool broken_ = false;
};

}  // namespace leasehold::cluster
