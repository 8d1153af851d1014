#include "stream.h"

#include "wire/deposit.h"

namespace leasehold::sim {
namespace {

using wire::Type;

constexpr Duration kConnectAgain = 1s;
constexpr Duration kKernelsCork = 200ms;
constexpr size_t kNameOfValue = 8;  // It travels with its put, for the wiretap.

ssize_t failure(int code) {
  errno = code;
  return -1;
}

}  // namespace

void Stream::after(Duration delay, void (Stream::*step)()) {
  world_.after(delay, [weak = weak_from_this(), step] {
    if (const std::shared_ptr<Stream> self = weak.lock(); self && !self->ended_) (*self.*step)();
  });
}

void Stream::connect(Machine& machine) {
  machine_ = &machine;
  host_.wiretap.dialled();
  after(host_.fleet.network.delay(), &Stream::try_to_connect);
}

bool Stream::is_cut() const {
  const Network& network = host_.fleet.network;
  return !network.passes(host_.life->host, machine_->host) ||
         !network.passes(machine_->host, host_.life->host) ||
         (!machine_->process && !machine_->refuses);
}

void Stream::try_to_connect() {
  if (is_cut()) return after(kConnectAgain, &Stream::try_to_connect);
  if (!machine_->process) return hang_up();
  socket_.emplace(machine_->process->accept(host_.life, wire::Role::kControl));
  socket_->in->listen({[this](std::string_view bytes) {
                         unread_.append(bytes);
                         changed();
                       },
                       [this] { hang_up(); }});
  front_.emplace(*machine_, *socket_);
}

void Stream::hang_up() {
  ended_ = true;
  socket_.reset();
  changed();
}

int Stream::events() const {
  if (ended_) return POLLIN | POLLOUT | POLLHUP;
  return (unread_.empty() ? 0 : POLLIN) | (socket_ && !full_ ? POLLOUT : 0);
}

size_t Stream::share_of(size_t size) {
  return size > 1 && role_ && world_.percent(host_.short_percent) ? 1 + world_.below(size - 1)
                                                                  : size;
}

ssize_t Stream::send(std::span<const iovec> parts, bool corked) {
  if (ended_) return failure(EPIPE);
  if (!socket_ || full_) return failure(EAGAIN);
  const size_t before = unsent_.size();
  for (const iovec& part : parts) unsent_.append(static_cast<char*>(part.iov_base), part.iov_len);
  const size_t taken = share_of(unsent_.size() - before);
  full_ = before + taken < unsent_.size();
  if (full_) after(host_.fleet.network.delay(), &Stream::drain);
  unsent_.resize(before + taken);
  corked_ = corked;
  corked ? after(kKernelsCork, &Stream::uncork) : pass_on();
  return static_cast<ssize_t>(taken);
}

void Stream::uncork() {
  if (std::exchange(corked_, false) && !ended_) pass_on();
}

void Stream::drain() {
  full_ = !host_.fleet.network.passes(host_.life->host, machine_->host);
  full_ ? after(200ms, &Stream::drain) : changed();
}

// A run of lookups or of releases arrives as one, since the node serves those in bulk.
void Stream::pass_on() {
  std::string run;
  std::string_view rest = unsent_;
  for (wire::Header header; !rest.empty();) {
    if (value_left_ > 0) {
      const std::string_view part = rest.substr(0, value_left_);
      socket_->out->send(std::exchange(run, part));
      request_.value.append(part);
      rest.remove_prefix(part.size());
      if ((value_left_ -= part.size()) == 0) note_sent();
      continue;
    }
    if (!wire::decode(rest.substr(0, sizeof header), header) ||
        rest.size() < sizeof header + header.size)
      break;
    if (wire::Put put; header.type == Type::kPut &&
                       wire::decode(rest.substr(sizeof header, header.size), put) &&
                       rest.size() < sizeof header + header.size + std::min(put.size, kNameOfValue))
      break;
    const std::string_view frame = rest.substr(0, sizeof header + header.size);
    rest.remove_prefix(frame.size());
    if (header.type != request_.header.type ||
        (header.type != Type::kLookup && header.type != Type::kRelease)) {
      socket_->out->send(std::exchange(run, {}));
    }
    request_ = {
        header, std::string(frame.substr(sizeof header)), {}, front_->incarnation(), world_.now()};
    noted_ = false;
    if (header.type == Type::kHello) {
      role_ = request_.as<wire::Hello>().role;
      front_->welcome(request_.as<wire::Hello>());
    } else if (role_ == wire::Role::kFetch) {
      front_->fetch(request_.as<wire::Fetch>());
    } else if (header.type == Type::kMap && request_.as<wire::MapRequest>().since != 0 &&
               world_.percent(host_.stale_percent)) {
      world_.trace("client {} is refused the map", host_.life->host);
      front_->say_busy(header.id);
    } else {
      run.append(frame);
      if (header.type == Type::kPut) value_left_ = request_.as<wire::Put>().size + sizeof(uint32_t);
      if (header.type == wire::Deposit::kType)
        value_left_ = request_.as<wire::Deposit>().size + sizeof(uint32_t);
      if (value_left_ == 0) note_sent();
    }
  }
  socket_->out->send(std::move(run));
  unsent_.erase(0, unsent_.size() - rest.size());
}

void Stream::note_sent() {
  if (std::exchange(noted_, true)) return;
  host_.wiretap.sent(request_);
  if (request_.header.id != 0) unanswered_[request_.header.id] = request_;
}

ssize_t Stream::receive(std::span<const iovec> parts) {
  if (unread_.empty()) return ended_ ? 0 : failure(EAGAIN);
  const std::string_view ready = std::string_view(unread_).substr(0, share_of(unread_.size()));
  size_t size = 0;
  for (const iovec& part : parts)
    size += ready.copy(static_cast<char*>(part.iov_base), part.iov_len, size);
  if (role_ == wire::Role::kControl) note_heard(ready.substr(0, size));
  unread_.erase(0, size);
  return static_cast<ssize_t>(size);
}

void Stream::note_heard(std::string_view bytes) {
  for (Bytes rest = as_bytes(bytes); const auto reply = replies_.next(rest);) {
    if (value_left_ > 0 && reply->header.id == request_.header.id) note_sent();  // Refused early.
    const auto entry = unanswered_.extract(reply->header.id);
    if (!entry) continue;  // The front has answered.
    const Request& asked = entry.mapped();
    world_.trace("client {} hears from {}: type {} of {:.6f} has status {}", host_.life->host,
                 machine_->host, static_cast<int>(asked.header.type), World::seconds(asked.sent),
                 static_cast<int>(reply->header.status));
    host_.wiretap.heard(asked, *reply);
  }
}

}  // namespace leasehold::sim
