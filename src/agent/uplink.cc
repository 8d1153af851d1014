#include "agent/uplink.h"

#include "agent/local_client.h"

namespace leasehold::agent {
namespace {

// With this much unsent, requests are refused at once. Frames that have no reply may double it.
constexpr uint64_t kWindow = 16 * kMiB;
constexpr Duration kUnusedFor = 60s;

}  // namespace

Uplink& Uplinks::to(const std::string& address, NodeId node) {
  const Uplink::Name name{address, node};
  std::shared_ptr<Uplink>& uplink = uplinks_[name];
  if (uplink) return *uplink;
  uplink = std::make_shared<Uplink>(*this, name);
  dialer_.dial(address, wire::Role::kControl, {node},
               [uplink](Result<wire::Dialed> dialed) { uplink->on_dialed(std::move(dialed)); });
  return *uplink;
}

void Uplinks::watch() {
  const Time now = boot_time();
  for (auto next = uplinks_.begin(); next != uplinks_.end();) next++->second->watch(now);
}

void Uplink::on_dialed(Result<wire::Dialed> dialed) {
  if (!dialed.ok()) {
    ending_.why = dialed.error().message;
    return on_closed();
  }
  incarnation_ = dialed->welcome.incarnation;
  channel_ = dialed->take_channel();
  owner_.loop_.add(shared_from_this());
}

// The client needs the node's ticks, and to know that it answers.
void Uplink::open(const std::shared_ptr<Stream>& stream) {
  streams_.insert(stream);
  name(*stream);
  std::string ping;
  wire::append_request(ping, 0, wire::Ping{});
  ask({stream}, ping);
}

void Uplink::name(Stream& stream) {
  const size_t free = std::find(named_.begin(), named_.end(), false) - named_.begin();
  if (free > UINT16_MAX) return;
  named_.resize(std::max(named_.size(), free + 1));
  named_[free] = true;
  stream.named_as = free;
  wire::append_request(out_.text(), 0, wire::NameClient{stream.named_as, stream.client->name()});
}

void Uplink::ask(Asker asker, std::string_view request) {
  if (out_.size() >= kWindow && asker.id != 0) {
    const std::string body = wire::encode(wire::Outcome{.message = "the link to it is saturated"});
    return asker.stream->client->answer(
        asker, {.size = static_cast<uint32_t>(body.size()), .status = wire::Status::kBusy}, body);
  }
  do {
    ++last_id_;
  } while (last_id_ == 0 || askers_.contains(last_id_));
  const uint16_t client = asker.stream->named_as;
  asker.leasing = request[offsetof(wire::Header, type)] == static_cast<char>(wire::Type::kLookup);
  askers_[last_id_] = std::move(asker);
  const size_t start = out_.text().size();
  out_.text().append(request);
  std::memcpy(out_.text().data() + start + offsetof(wire::Header, id), &last_id_, sizeof last_id_);
  std::memcpy(out_.text().data() + start + offsetof(wire::Header, client), &client, sizeof client);
  in_use_ = true;
  flush_soon();
}

// If they are dropped, expiry takes over.
void Uplink::send(std::string_view frames) {
  if (out_.size() < 2 * kWindow) out_.text().append(frames);
  in_use_ = true;
  flush_soon();
}

void Uplink::give_up(Stream& stream) {
  for (const auto& [id, asker] : askers_) {
    if (asker.stream.get() != &stream || asker.id == 0) continue;
    stream.client->forget(asker);
    given_up_ = true;
  }
  if (stream.named_as != 0) {
    named_[stream.named_as] = false;
    std::string farewell;
    wire::append_request(farewell, 0, wire::NameClient{stream.named_as});
    send(farewell);
  }
  stream.client = nullptr;
  stream.uplink = nullptr;
  streams_.erase(&stream);
  if (given_up_ && doubted_) drop("no answer");
}

size_t Uplink::on_bytes(Bytes bytes) {
  replied_ = true;
  doubted_ = given_up_ = false;
  for (Bytes rest = bytes; !rest.empty();) {
    const std::optional<wire::Frame> frame = frames_.next(rest);
    if (wire::StreamClosed notice; frame && frame->header.type == wire::Type::kStreamClosed &&
                                   wire::decode(frame->body, notice)) {
      ending_.settled = notice.settled;
      drop(std::move(notice.why));
      break;
    }
    if (frame ? dispatch(*frame) : !frames_.oversized()) continue;
    drop("the node sent a malformed reply");
    break;
  }
  return bytes.size();
}

bool Uplink::dispatch(const wire::Frame& frame) {
  const auto entry = askers_.extract(frame.header.id);
  if (!entry) return false;
  const Asker& asker = entry.mapped();
  LocalClient* const client = asker.stream->client;
  if (client == nullptr) {
    if (asker.leasing && frame.header.status == wire::Status::kOk) release(frame.body);
    return true;
  }
  if (asker.id != 0) {
    client->answer(asker, frame.header, frame.body);
    return true;
  }
  wire::Outcome outcome;
  if (!wire::decode(frame.body, outcome)) return false;
  client->on_opened(*asker.stream, incarnation_, outcome.ticks);
  return true;
}

void Uplink::release(std::string_view grant) {
  wire::Release unread;
  wire::Decoder{grant}(unread.token);
  std::string frame;
  wire::append_request(frame, 0, unread);
  send(frame);
}

// An uplink whose replies keep coming costs no system call.
void Uplink::watch(Time now) {
  if (std::exchange(replied_, false)) return monitor_.reset();
  if (!in_use_ || !channel_.socket()) return;
  using enum wire::LinkMonitor::State;
  const wire::LinkMonitor::State state = monitor_.look(channel_.socket(), !askers_.empty(), now);
  in_use_ = state != kIdle || !askers_.empty() || !out_.empty();
  doubted_ = state == kDoubted;
  if (state == kCut || (given_up_ && doubted_)) drop("no answer");
}

void Uplink::on_silence(Duration silence) {
  if (streams_.empty() && silence > kUnusedFor) close();
}

void Uplink::drop(std::string why) {
  ending_.why = std::move(why);
  wire::hang_up(channel_.fd());
  close();
}

void Uplink::on_closed() {
  for (const auto& [id, asker] : std::exchange(askers_, {})) {
    if (asker.stream->client != nullptr && asker.id != 0) asker.stream->client->forget(asker);
  }
  for (const std::shared_ptr<Stream>& stream : std::exchange(streams_, {})) {
    stream->uplink = nullptr;
    std::exchange(stream->client, nullptr)->on_lost(*stream, ending_);
  }
  owner_.uplinks_.erase(Name(name_));
}

}  // namespace leasehold::agent
