// A client's TCP socket. It cuts what is sent into requests, so that the wiretap and the node's
// onlookers see each one whole.
#pragma once

#include <sys/uio.h>

#include "descriptor.h"
#include "front.h"

namespace leasehold::sim {

class Stream final : public Descriptor, public std::enable_shared_from_this<Stream> {
 public:
  explicit Stream(Host& host) : host_(host), world_(host.fleet.world) {}

  void connect(Machine& machine);
  void hang_up();
  void uncork();
  bool is_cut() const;
  int events() const override;
  // These return as the system calls do.
  ssize_t send(std::span<const iovec> parts, bool corked);
  ssize_t receive(std::span<const iovec> parts);

 private:
  void after(Duration delay, void (Stream::*step)());
  void try_to_connect();
  void drain();
  size_t share_of(size_t size);
  void pass_on();
  void note_sent();
  void note_heard(std::string_view bytes);

  Host& host_;
  World& world_;
  Machine* machine_ = nullptr;
  std::optional<Socket> socket_;
  std::optional<Front> front_;
  std::optional<wire::Role> role_;  // Once it has said hello.
  bool ended_ = false;
  bool full_ = false;
  bool corked_ = false;
  std::string unsent_;  // What is corked, or else the front of a frame.
  std::string unread_;
  Request request_;  // The last, whose value may be on its way.
  uint64_t value_left_ = 0;
  bool noted_ = false;
  std::map<uint32_t, Request> unanswered_;
  wire::FrameReader replies_{wire::kMaxReply};
};

}  // namespace leasehold::sim
