#include "bench/roofline/model_node.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <cstring>

#include "bench/failure.h"
#include "wire/socket.h"

namespace leasehold::bench {

ModelNode::ModelNode(const Options& options)
    : next_is_index_(options.next_is_index),
      store_(options.memory, options.objects),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      scratch_(256 * kKiB) {
  wire::Listener bound = must(wire::bind_tcp(options.listen));
  listener_ = std::move(bound.socket);
  listen(listener_.get(), SOMAXCONN);
  watch(EPOLL_CTL_ADD, listener_, nullptr);
  if (!options.next.empty())
    next_ = &adopt(must(wire::connect_tcp(options.next, boot_time() + 5s)));
  fmt::print("ready {}\n", bound.address.text());
  std::fflush(stdout);
}

ModelNode::Peer& ModelNode::adopt(Fd socket) {
  Peer& peer = peers_.emplace_back();
  peer.socket = std::move(socket);
  wire::tune_tcp(peer.socket);
  watch(EPOLL_CTL_ADD, peer.socket, &peer);
  return peer;
}

void ModelNode::watch(int operation, const Fd& socket, Peer* peer) {
  epoll_event event{peer != nullptr && peer->is_full ? EPOLLIN | EPOLLOUT : EPOLLIN | 0U, {peer}};
  epoll_ctl(epoll_.get(), operation, socket.get(), &event);
}

void ModelNode::run() {
  for (std::array<epoll_event, 128> events{};; due_.clear()) {
    const int count = epoll_wait(epoll_.get(), events.data(), events.size(), -1);
    now_ = boot_time();
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      auto* peer = static_cast<Peer*>(event.data.ptr);
      if (peer == nullptr) {
        adopt(Fd(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)));
        continue;
      }
      if ((event.events & EPOLLOUT) != 0) flush(*peer);
      if (event.events != EPOLLOUT) receive(*peer);
    }
    for (Peer* peer : due_) flush(*peer);
  }
}

void ModelNode::send(Peer& to, ModelFrame frame, ModelFrame::Type type,
                     std::span<const MutableBytes> value) {
  frame.type = type;
  to.out.add(frame, value);
  if (!std::exchange(to.is_due, true)) due_.push_back(&to);
}

void ModelNode::flush(Peer& peer) {
  peer.is_due = false;
  const bool is_full = !peer.out.flush(peer.socket);
  if (std::exchange(peer.is_full, is_full) != is_full) watch(EPOLL_CTL_MOD, peer.socket, &peer);
}

void ModelNode::receive(Peer& from) {
  const auto size = wire::transferred(recv(from.socket.get(), scratch_.data(), scratch_.size(), 0));
  if (!size) {
    from.socket = {};
    from.out = {};
  }
  for (Bytes bytes(scratch_.data(), size.value_or(0)); !bytes.empty();)
    bytes = bytes.subspan(from.slot == nullptr ? take_frame(from, bytes) : take_value(from, bytes));
}

size_t ModelNode::take_frame(Peer& from, Bytes bytes) {
  const size_t size = std::min(bytes.size(), sizeof from.frame - from.received);
  std::memcpy(reinterpret_cast<char*>(&from.frame) + from.received, bytes.data(), size);
  from.received = (from.received + size) % sizeof from.frame;
  if (from.received == 0) handle(from);
  return size;
}

size_t ModelNode::take_value(Peer& from, Bytes bytes) {
  const MutableBytes room = from.slot->parts[from.part];
  const size_t size = std::min(bytes.size(), room.size() - from.received);
  from.chunker.add(bytes.first(size), &room[from.received]);
  from.received = (from.received + size) % room.size();
  if (from.received == 0 && ++from.part == from.slot->parts.size()) {
    if (std::exchange(from.chunker, {}).digest() != from.frame.digest) give_up("a damaged put");
    from.part = 0;
    pass_on(from, *std::exchange(from.slot, nullptr));
  }
  return size;
}

void ModelNode::handle(Peer& from) {
  ModelFrame& frame = from.frame;
  if (frame.type == ModelFrame::kHello) {
    clients_[frame.client] = &from;
    send(from, frame, ModelFrame::kHello);
  } else if (frame.type == ModelFrame::kPut && frame.size > 0) {
    from.slot = &store_.reserve(frame, now_);
  } else if (frame.type == ModelFrame::kPut || frame.type == ModelFrame::kPlace) {
    frame.size = 0;
    pass_on(from, store_.reserve(frame, now_));
  } else if (frame.type == ModelFrame::kRelease) {
    store_.release(frame, now_);
  } else if (frame.type != ModelFrame::kAcknowledge) {
    RingStore::Slot* slot = store_.find(frame);
    if (slot == nullptr) return send(from, frame, ModelFrame::kMiss);
    ModelFrame found = slot->put;
    found.item = frame.item;
    if (frame.type == ModelFrame::kWhere) return send(from, found, ModelFrame::kThere);
    found.token = store_.grant(*slot, now_);
    send(from, found, ModelFrame::kValue, slot->parts);
  }
}

// Nothing waits for an acknowledgement. It is sent for what it costs.
void ModelNode::pass_on(Peer& from, RingStore::Slot& slot) {
  store_.publish(slot);
  if (next_ == nullptr) {
    send(*clients_.at(slot.put.client), slot.put, ModelFrame::kDone);
  } else if (next_is_index_) {
    send(*next_, slot.put, ModelFrame::kPlace);
  } else {
    send(*next_, slot.put, ModelFrame::kPut, slot.parts);
  }
  if (&from != clients_.at(slot.put.client) && now_ - from.acknowledged_at > 4ms) {
    from.acknowledged_at = now_;
    send(from, {}, ModelFrame::kAcknowledge);
  }
}

}  // namespace leasehold::bench
