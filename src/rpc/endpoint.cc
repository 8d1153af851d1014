#include "rpc/endpoint.h"

#include "base/error.h"
#include "rpc/shared_segments.h"

namespace leasehold::rpc {
namespace {

constexpr Duration kGiveUpReleases = 60s;  // After their leases have expired.
// Each connection counts against its node's limit. One is kept, since to greet all its clients
// again takes a node seconds.
constexpr Duration kKeepSparesFor = 10s;
constexpr int kKeptForLateness = 64;
constexpr Duration kLongestSlowFor = 32s;

}  // namespace

void Endpoint::attach(Reactor& reactor, Flow& flow, Time now) {
  Pool& own = flow.upload                                   ? uploads_
              : flow.queues && flow.signal->task != nullptr ? waits_
                                                            : pool(flow.role);
  Connection* connection = reactor.find(own, true, now, flow.effect, flow.parked);
  if (connection == nullptr) {
    // A fetch must get through, to learn that its node has restarted.
    const uint64_t process = flow.role >= wire::Role::kPeer ? flow.incarnation : 0;
    auto dial = std::make_unique<Dial>(flow.role, transport_, credentials_);
    if (!reactor.has_room_to_dial(now)) {
      dial->put_off({id_, process});
    } else if (const Result<> begun = dial->begin(address_, {id_, process}, now); !begun.ok()) {
      flow.failure =
          restate(begun.error(), "cannot connect to {}: {}", address_, begun.error().message);
      return note_failure(now);
    }
    connection = &reactor.adopt(std::make_unique<Connection>(*this, own, std::move(dial), now));
  }
  connection->attach(flow, now);
}

Stream* Endpoint::open_stream(Reactor& reactor, Time now) {
  Connection* connection = reactor.find(control_, false, now);
  return connection != nullptr ? &connection->stream() : nullptr;
}

void Endpoint::note_slow(Time now) {
  if (!slow(now)) {
    slow_for_ = next_slow_for_.load();
    next_slow_for_ = std::min(2 * slow_for_.load(), kLongestSlowFor);
  }
  slow_at_ = now.count();
}

std::string Endpoint::why_tcp() const {
  const Lock lock(mutex_);
  return why_tcp_;
}

void Endpoint::note_why_tcp(std::string why) {
  const Lock lock(mutex_);
  why_tcp_ = std::move(why);
}

Duration Endpoint::releases_matter_for() const {
  return Duration(longest_ttl_.load()) + kGiveUpReleases;
}

Duration Endpoint::tidy(Time now) {
  releases.forget(now - releases_matter_for());
  {
    const Lock lock(mutex_);
    std::erase_if(segments_, [](const auto& each) { return !each.second->alive(each.first); });
  }
  // Calls that wait longer overlap more, and a late node can least afford to greet their spares.
  const Duration keep =
      kKeepSparesFor + kKeptForLateness * lateness.allowance(Effect::kLasting, now);
  Duration later = kNever;
  for (Pool* pool : {&control_, &fetch_, &uploads_, &waits_})
    later = std::min(later, pool->tidy(keep, now));
  return later;
}

bool Endpoint::has_segment() const {
  const Lock lock(mutex_);
  return !segments_.empty();
}

void Endpoint::disconnect() {
  control_.clear();
  fetch_.clear();
  uploads_.clear();
  waits_.clear();
}

void Endpoint::retire() {
  disconnect();
  releases.forget(kNever);
}

void Endpoint::adopt_connection(Endpoint& seed) {
  if (id_ == 0 || seed.id_ != 0 || seed.address_ != address_ || seed.answering_node_ != id_) return;
  std::unique_ptr<Connection> connection = seed.control_.take(false, boot_time());
  const Stream* const stream = connection ? &connection->stream() : nullptr;
  // Of several, an older one may be to a node that was there before.
  if (stream == nullptr || stream->incarnation != seed.incarnation_) return;
  answering_node_ = id_;
  incarnation_ = stream->incarnation;
  note_why_tcp(seed.why_tcp());
  {
    const Lock lock(mutex_);
    if (stream->segment) segments_.try_emplace(stream->incarnation, stream->segment);
  }
  {
    const Lock lock(seed.mutex_);
    seed.segments_.erase(stream->incarnation);
  }
  connection->move_to(*this);
  Pool::give_back(std::move(connection));
}

Result<std::shared_ptr<const segment::Reader>> Endpoint::map_segment(Fd file,
                                                                     uint64_t incarnation) {
  const Lock lock(mutex_);
  for (const auto& [process, segment] : segments_) {
    if (segment->alive(incarnation))
      return segments_.try_emplace(incarnation, segment).first->second;
  }
  auto opened = map_client_segment(std::move(file));
  LH_TRY(opened);
  return segments_[incarnation] = *opened;
}

}  // namespace leasehold::rpc
