#include "client/endpoint.h"

#include "base/error.h"
#include "wire/socket.h"

namespace leasehold::client {
namespace {

using wire::Role;

constexpr size_t kDirectBytes = 4 * kKiB;
constexpr size_t kMaxUnsent = 1 << 20;
constexpr Duration kGiveUpReleases = 60s;  // Expiry has taken over by then, or will.
// On a large cluster a TCP lane is seldom used again within 100 ms, and each ping costs packets.
constexpr Duration kConfirmRingsAfter = 100ms;
constexpr Duration kConfirmTcpAfter = 1500ms;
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

// Into a ring, the value goes in one pass with its checksum. It goes past this core's cache,
// which the node would otherwise have to fetch it from. A last byte is always
// queued, so that the flush which follows publishes the rest, or waits for room.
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

std::unique_ptr<Lane> Endpoint::take(Role role, Time now) {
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

void Endpoint::drop_hopeless_dials(Time now) {
  std::erase_if(dials_, [&](const auto& dial) { return dial->hopeless(now); });
}

Result<std::unique_ptr<Dial>> Endpoint::dial(Role role, Time now) {
  {
    const Lock lock(mutex_);
    drop_hopeless_dials(now);
    const auto kept = std::find_if(dials_.begin(), dials_.end(),
                                   [&](const auto& dial) { return dial->role() == role; });
    if (kept != dials_.end()) {
      std::unique_ptr<Dial> dial = std::move(*kept);
      dials_.erase(kept);
      return dial;
    }
  }
  auto dial = std::make_unique<Dial>(role, transport_, credentials_);
  LH_TRY(dial->begin(address_, id_, now));
  return dial;
}

void Endpoint::set_aside(std::unique_ptr<Dial> dial) {
  const Lock lock(mutex_);
  dials_.push_back(std::move(dial));
}

Result<std::unique_ptr<Lane>> Endpoint::advance(Dial& dial, Time now) {
  const Result<bool> finished = dial.advance(now);
  if (const NodeId node = dial.answering_node(); node != 0) answering_node_ = node;
  LH_TRY(finished);
  if (!*finished) return std::unique_ptr<Lane>();
  Result<std::unique_ptr<Lane>> lane = make_lane(dial);
  LH_TRY(lane);
  note_lane(**lane);
  const Lock lock(mutex_);
  if (dial.role() == Role::kControl) (*lane)->add_releases(std::exchange(unsent_, {}));
  return lane;
}

void Endpoint::note_lane(const Lane& lane) {
  if (incarnation_.exchange(lane.incarnation) != lane.incarnation) ticks_at_ = INT64_MIN / 2;
}

Result<std::unique_ptr<Lane>> Endpoint::make_lane(Dial& dial) {
  const wire::Welcome& welcome = dial.tcp.welcome;
  if (dial.local) {
    Result<std::unique_ptr<Lane>> local = map_lane(*std::move(dial.local));
    // A node elsewhere, or one whose memory this process may not or cannot map, is reached by TCP.
    if (local.ok() || transport_ == Transport::kShm || local.error().code == Errc::kUnavailable)
      return local;
  }
  if (dial.role() == Role::kFetch) wire::outlast_cuts(dial.tcp.socket);
  return std::make_unique<Lane>(
      Lane{wire::Channel(std::move(dial.tcp.socket)), dial.role(), welcome.incarnation});
}

Result<std::unique_ptr<Lane>> Endpoint::map_lane(Result<wire::Dialed> dialed) {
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
  // All is answered. The node may yet read the end of a put that it has refused, but ignores it.
  lane->channel.note_all_received();
  const Lock lock(mutex_);
  idle(lane->role).push_back(std::move(lane));
}

void Endpoint::discard(std::unique_ptr<Lane> lane) {
  wire::hang_up(lane->channel.fd());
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
  drop_hopeless_dials(now);
  // A lane to a dead node would keep its segment in memory.
  std::erase_if(idle_control_, [](const auto& lane) {
    return lane->segment && !lane->segment->alive(lane->incarnation);
  });
  for (auto& lane : idle_control_) {
    const Duration idle_for = now - lane->used_at;
    const Duration confirm_after = lane->segment ? kConfirmRingsAfter : kConfirmTcpAfter;
    if (!lane->out.empty() ||
        (!lane->unconfirmed.empty() && (closing || idle_for > confirm_after))) {
      std::swap(lane, idle_control_.back());  // The next one to be taken.
      chores = {.flush = true, .later = true};
      break;
    }
    if (idle_for > kTrimAfter) lane->channel.trim();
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
  dials_.clear();
  unsent_.clear();
}

void Endpoint::adopt_lane(Endpoint& seed) {
  if (id_ == 0 || seed.id_ != 0 || seed.address_ != address_ || seed.answering_node_ != id_) return;
  const Time now = boot_time();
  // Of several, an older one may be to a node that was there before.
  std::unique_ptr<Lane> lane = seed.take(Role::kControl, now);
  if (!lane || lane->incarnation != seed.incarnation_) return;
  answering_node_ = id_;
  note_lane(*lane);
  const Lock lock(mutex_);
  segment_ = lane->segment;
  idle_control_.push_back(std::move(lane));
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
