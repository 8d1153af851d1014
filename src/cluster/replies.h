// The way back to one client or peer.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "cluster/engine.h"

namespace leasehold::cluster {

class Replies {
 public:
  Replies(Engine& engine, wire::Role role, std::string& out, std::weak_ptr<Outlet> outlet)
      : engine_(engine), role_(role), out_(out), outlet_(std::move(outlet)) {}

  void send(uint32_t id, Status status, Version version = 0, wire::Why why = {}) {
    send(id, {status, version, std::move(why)});
  }
  void send(uint32_t id, wire::Response response);
  template <typename Request>
  void reply_to(uint32_t id, const typename Request::Reply& body) {
    timer_.on_reply(id);
    send_body(id, body);
  }
  template <typename Body>
  void send_body(uint32_t id, const Body& body) {
    wire::append_frame(out_, {.id = id, .epoch = engine_.replica.epoch()}, body);
  }
  // For a read that has no body to give.
  void send_read(uint32_t id, Reads::Answer answer);

  // If that request is told that there is no room, no put has been refused.
  void note_tentative(uint32_t id) { tentative_.insert(id); }
  bool is_tentative(uint32_t id) const { return tentative_.contains(id); }

  // If these fail, the request has been answered.
  bool accept_key(uint32_t id, std::string_view key);
  std::optional<Waiter> defer(uint32_t id);

  bool to_peer() const { return role_ == wire::Role::kPeer; }
  wire::Role role() const { return role_; }
  RequestTimer& timer() { return timer_; }
  std::string& out() const { return out_; }
  const std::weak_ptr<Outlet>& outlet() const { return outlet_; }

 private:
  Engine& engine_;
  wire::Role role_;
  std::string& out_;
  std::weak_ptr<Outlet> outlet_;
  absl::flat_hash_set<uint32_t> tentative_;  // Until they are answered.
  RequestTimer timer_{engine_.phase_times, engine_.replica.clock()};
};

}  // namespace leasehold::cluster
