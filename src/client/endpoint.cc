#include "client/endpoint.h"

#include <sys/socket.h>

#include "base/error.h"

namespace leasehold::client {
namespace {

using wire::Role;

constexpr size_t kDirectBytes = 4 * kKiB;
constexpr size_t kMaxUnsent = 1 << 20;
constexpr Duration kGiveUpReleases = 60s;  // Expiry has taken over by then, or will.
constexpr Duration kConfirmAfter = 100ms;
constexpr Duration kTrimAfter = 1s;
constexpr Duration kTicksLast = 2s;

// A write into a connection that has died cannot be told from one that the node applied.
bool still_open(Lane& lane, Time now) {
  if (lane.segment && !lane.segment->alive(lane.incarnation)) return false;
  if (now - lane.used_at < 10ms) return true;
  if (lane.segment) return lane.channel.answer_doorbell();
  std::byte spare{};
  const std::optional<Bytes> unasked = lane.channel.peek({&spare, 1});
  return unasked && unasked->empty();
}

}  // namespace

// Into a ring, the value goes in one pass with its checksum, and past this core's cache, which the
// node would otherwise have to fetch it from. A last byte is always queued, so that the flush which
// follows publishes the rest, or waits for room.
void Lane::add_value(Bytes bytes) {
  if (wire::Rings* rings = channel.rings(); rings != nullptr && bytes.size() >= kDirectBytes) {
    out.flush(channel);
    const MutableBytes room = out.empty() ? rings->room(bytes.size() - 1) : MutableBytes();
    sending.chunker.add(bytes.first(room.size()), room.data());
    rings->add(room.size());
    sending.bytes += room.size();
    bytes = bytes.subspan(room.size(), out.empty() ? 1 : 0);
  }
  sending.chunker.add(bytes);
  out.borrow(bytes, true);
  sending.bytes += bytes.size();
}

void Lane::add_releases(std::span<const wire::Release> releases) {
  for (const wire::Release& release : releases) wire::append_request(out.text(), 0, release);
  unconfirmed.insert(unconfirmed.end(), releases.begin(), releases.end());
}

std::unique_ptr<Lane> Endpoint::take_idle(Role role, Time now) {
  const Lock lock(mutex_);
  auto& lanes = idle(role);
  while (!lanes.empty()) {
    std::unique_ptr<Lane> lane = std::move(lanes.back());
    lanes.pop_back();
    if (!still_open(*lane, now)) {
      queue(lane->unconfirmed);
      continue;
    }
    if (role == Role::kControl && !unsent_.empty()) lane->add_releases(std::exchange(unsent_, {}));
    return lane;
  }
  return nullptr;
}

Result<std::unique_ptr<Lane>> Endpoint::take(Role role, Time now, Time deadline) {
  if (std::unique_ptr<Lane> lane = take_idle(role, now)) return lane;
  // A node that is slow to greet gets longer each time.
  const Duration patience = std::min<Duration>(500ms + failed_dials_.load() * 100ms, 3s);
  Result<std::unique_ptr<Lane>> lane = dial(role, std::min(deadline, now + patience));
  if (!lane.ok()) {
    if (boot_time() >= now + patience) ++failed_dials_;
    return fail(lane.error().code, "cannot connect to {}: {}", address_, lane.error().message);
  }
  failed_dials_ = std::max(failed_dials_ - 1, 0);
  if (incarnation_.exchange((*lane)->incarnation) != (*lane)->incarnation)
    ticks_at_ = INT64_MIN / 2;
  const Lock lock(mutex_);
  if (role == Role::kControl) (*lane)->add_releases(std::exchange(unsent_, {}));
  return lane;
}

Result<std::unique_ptr<Lane>> Endpoint::dial(Role role, Time deadline) {
  Result<wire::Dialed> dialed =
      wire::greet(wire::connect_tcp(address_, deadline), role, credentials_, deadline);
  LH_TRY(dialed);
  const wire::Welcome& welcome = dialed->welcome;
  answering_node_ = welcome.node;
  if (id_ != 0 && welcome.node != id_)
    return Error{Errc::kUnavailable, "another node is there now"};
  if (role == Role::kControl && transport_ != Transport::kTcp) {
    Result<std::unique_ptr<Lane>> local = dial_local(welcome, deadline);
    // A node elsewhere, or one whose memory this process may not or cannot map, is reached by TCP.
    if (local.ok() || transport_ == Transport::kShm || local.error().code == Errc::kUnavailable)
      return local;
  }
  return std::make_unique<Lane>(
      Lane{wire::Channel(std::move(dialed->socket)), role, welcome.incarnation});
}

Result<std::unique_ptr<Lane>> Endpoint::dial_local(const wire::Welcome& welcome, Time deadline) {
  Result<Fd> socket = wire::connect_local(welcome.local_socket);
  if (!socket.ok() && socket.error().code == Errc::kInvalidArgument) {
    // A node that has just died has no socket either, and that is no reason to give up.
    if (transport_ == Transport::kShm) {
      LH_TRY(wire::greet(wire::connect_tcp(address_, deadline), Role::kControl, credentials_,
                         deadline));
    }
    return Error{Errc::kInvalidArgument,
                 "shared memory needs the node on this host, in this network namespace"};
  }
  Result<wire::Dialed> dialed =
      wire::greet(std::move(socket), Role::kControl, credentials_, deadline);
  LH_TRY(dialed);
  if (dialed->files.size() != 2)
    return Error{Errc::kUnavailable, "no shared memory came; is this process out of files?"};
  Result<wire::Rings> rings = wire::Rings::map(dialed->files[0], wire::Side::kClient);
  LH_TRY(rings);
  const Lock lock(mutex_);
  std::shared_ptr<const segment::Reader> segment = segment_.lock();
  if (!segment || !segment->alive(dialed->welcome.incarnation)) {
    auto opened = segment::Reader::open(std::move(dialed->files[1]));
    LH_TRY(opened);
    segment_ = segment = *opened;
  }
  return std::make_unique<Lane>(Lane{wire::Channel(std::move(dialed->socket), std::move(*rings)),
                                     Role::kControl, dialed->welcome.incarnation,
                                     std::move(segment)});
}

void Endpoint::give_back(std::unique_ptr<Lane> lane, Time now) {
  lane->used_at = now;
  const Lock lock(mutex_);
  idle(lane->role).push_back(std::move(lane));
}

// Closing is not enough. If a forked child has the socket too, the node would keep its requests.
void Endpoint::discard(std::unique_ptr<Lane> lane) {
  shutdown(lane->channel.fd(), SHUT_RDWR);
  const Lock lock(mutex_);
  queue(lane->unconfirmed);
}

void Endpoint::queue(std::span<const wire::Release> releases) {
  if (releases.empty() || unsent_.size() >= kMaxUnsent) return;
  if (unsent_.empty()) unsent_since_ = boot_time();
  unsent_.insert(unsent_.end(), releases.begin(), releases.end());
}

bool Endpoint::release(std::span<const wire::Release> releases) {
  const Lock lock(mutex_);
  if (idle_control_.empty() || idle_control_.back()->unconfirmed.size() >= kMaxUnsent) {
    queue(releases);
    return false;
  }
  Lane& lane = *idle_control_.back();
  lane.add_releases(releases);
  return lane.out.flush(lane.channel).has_value() && lane.out.empty();
}

Endpoint::Chores Endpoint::tidy(Time now, bool closing) {
  const Lock lock(mutex_);
  Chores chores;
  // A lane to a dead node would keep its segment in memory.
  std::erase_if(idle_control_, [](const auto& lane) {
    return lane->segment && !lane->segment->alive(lane->incarnation);
  });
  for (auto& lane : idle_control_) {
    const Duration idle_for = now - lane->used_at;
    if (!lane->out.empty() ||
        (!lane->unconfirmed.empty() && (closing || idle_for > kConfirmAfter))) {
      std::swap(lane, idle_control_.back());  // The next one to be taken.
      chores = {.flush = true, .later = true};
      break;
    }
    if (idle_for > kTrimAfter && lane->segment) lane->channel.rings()->trim();
    chores.later |= idle_for <= 2 * kTrimAfter;
  }
  if (now - unsent_since_ > kGiveUpReleases) unsent_.clear();
  if (!unsent_.empty()) chores = {.flush = true, .later = true};
  return chores;
}

void Endpoint::retire() {
  const Lock lock(mutex_);
  idle_control_.clear();
  idle_fetch_.clear();
  unsent_.clear();
}

void Endpoint::note_ticks(uint64_t ticks, Time now) {
  if (ticks_.load(std::memory_order_relaxed) == ticks && this->ticks(now)) return;
  ticks_ = ticks;
  ticks_at_ = now.count();
}

std::optional<uint64_t> Endpoint::ticks(Time now) const {
  if (std::chrono::abs(now - Time(ticks_at_.load())) > kTicksLast) return std::nullopt;
  return ticks_.load();
}

}  // namespace leasehold::client
