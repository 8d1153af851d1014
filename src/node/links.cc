#include "node/links.h"

#include <spdlog/spdlog.h>

#include "wire/frame_reader.h"
#include "wire/link_monitor.h"

namespace leasehold::node {
namespace {

using wire::LinkMonitor;

constexpr Duration kRedialPause = 100ms;
constexpr Duration kUnheardLink = 900ms;
constexpr Duration kUnheardBulk = 2s;  // There is more to send again.
constexpr Duration kStuckLink = 10s;   // For one that the peer's kernel still hears.
constexpr uint64_t kMaxHintBacklog = 4 * kMiB;
constexpr uint64_t kBacklogToPass = kMiB;    // About a millisecond of a link.
constexpr uint64_t kFullPacket = 16 * kKiB;  // Hints wait for no more company than this.
constexpr Duration kLongestBatch = 3ms;
constexpr Duration kLongestIdleWait = 100ms;
constexpr uint64_t kIdleBytesPerMs = 16 * kMiB;

// An object must not be evicted as unread meanwhile, so the wait is a small part of the least time
// in which the memory can turn over.
Duration idle_wait(uint64_t memory) {
  return std::min<Duration>(std::chrono::milliseconds(memory / kIdleBytesPerMs), kLongestIdleWait);
}

}  // namespace

// A connection from this thread to a peer. Frames queue on it while it is being dialled.
class Links::Link final : public wire::Connection {
 public:
  Link(Links& owner, std::shared_ptr<cluster::Peer> peer, Lane lane)
      : Connection(wire::Channel(Fd())), owner_(owner), peer_(std::move(peer)), lane_(lane) {}

  void on_dialed(Result<wire::Dialed> dialed) {
    if (!dialed.ok()) {
      spdlog::log(
          dialed.error().code == Errc::kUnavailable ? spdlog::level::debug : spdlog::level::err,
          "cannot reach the peer {}: {}", peer_->member.address, dialed.error().message);
      return on_closed();
    }
    channel_ = dialed->take_channel();
    owner_.loop_.add(shared_from_this());
  }

  void expect_reply(uint64_t bytes) {
    ++unanswered_;
    unanswered_bytes_ += bytes;
  }
  Duration since_moved() const { return LinkMonitor::since_moved(channel_.socket()); }
  bool is_backed_up() const { return unanswered_bytes_ > kBacklogToPass; }

  void flush_for(cluster::Traffic traffic) {
    using enum cluster::Traffic;
    in_use_ = true;
    if (traffic == kBatched) return flush_within(kLongestBatch);
    if (traffic != kIdleHint || out_.size() >= kFullPacket) return flush_soon();
    flush_within(idle_wait(peer_->member.memory));
  }

  // True if the link is cut. TCP backs off for ever longer then, so a new one will be through
  // sooner. A link whose replies keep coming costs no system call.
  bool watch(Time now) {
    if (std::exchange(replied_, false)) {
      monitor_.reset();
      return false;
    }
    if (!in_use_ || !channel_.socket()) return false;
    using enum LinkMonitor::State;
    const LinkMonitor::State state = monitor_.look(channel_.socket(), unanswered_ > 0, now);
    if (state != kWaiting) peer_->out_of_reach = state == kDoubted || state == kCut;
    if (state == kMoving) {
      moved_at_ = now;
      owner_.engine_.link_moved(*peer_);
    }
    in_use_ = state != kIdle || unanswered_ > 0 || !out_.empty();
    if (state == kCut) spdlog::warn("the peer {} does not hear this node", peer_->member.address);
    return state == kCut;
  }

 private:
  size_t on_bytes(Bytes bytes) override {
    replied_ = true;
    cluster::Context context{store::Guard(owner_.engine_.replica.store()), owner_.evictor_, owner_};
    bool sound = true;
    for (Bytes rest = bytes; sound && !rest.empty();) {
      const std::optional<wire::Frame> frame = frames_.next(rest);
      sound = frame ? owner_.engine_.on_peer_reply(context, *peer_, frame->header, frame->body)
                    : !frames_.oversized();
      if (!frame) continue;
      unanswered_bytes_ -= unanswered_bytes_ / std::max<int64_t>(unanswered_, 1);
      --unanswered_;
    }
    owner_.engine_.leave(context);
    if (!sound) close();
    return bytes.size();
  }

  void on_silence(Duration silence) override {
    const Duration still = std::min(silence, boot_time() - moved_at_);
    if (peer_->retired || (still > kStuckLink && (unanswered_ > 0 || !out_.empty()))) close();
  }

  void on_closed() override {
    owner_.engine_.link_broke(*peer_);
    owner_.links_.erase({peer_.get(), lane_});
  }

  bool congested() const override { return false; }
  // A write is answered only once the next copy has it.
  bool urgent() const override { return true; }

  Links& owner_;
  std::shared_ptr<cluster::Peer> peer_;
  Lane lane_;

  int64_t unanswered_ = 0;
  uint64_t unanswered_bytes_ = 0;  // As if the requests were all of one size.
  bool in_use_ = false;            // Something may be unsent, unheard or unanswered.
  bool replied_ = false;           // Since the last watch().
  Time moved_at_{0};
  LinkMonitor monitor_{lane_ == Lane::kBulk ? kUnheardBulk : kUnheardLink};
  wire::FrameReader frames_{wire::kMaxRequest};
};

Duration Links::since_moved(const cluster::Peer& peer) const {
  Duration least = kNever;
  for (const auto& [name, link] : links_) {
    if (name.first == &peer) least = std::min(least, link->since_moved());
  }
  return least;
}

void Links::tick() { watch(); }

void Links::watch() {
  const Time now = boot_time();
  if (now < next_watch_) return;
  next_watch_ = now + kTick / 2;
  std::vector<std::shared_ptr<Link>> cut;
  for (const auto& [name, link] : links_) {
    if (link->watch(now)) cut.push_back(link);
  }
  for (const std::shared_ptr<Link>& link : cut) link->close();
}

void Links::clear() {
  dialer_.cancel();
  links_.clear();
}

Links::Lane Links::lane_for(cluster::Peer& peer, cluster::Traffic traffic) const {
  if (traffic == cluster::Traffic::kBulk) return Lane::kBulk;
  if (traffic != cluster::Traffic::kUrgent) return Lane::kLive;
  const auto live = links_.find({&peer, Lane::kLive});
  return live != links_.end() && live->second->is_backed_up() ? Lane::kCounts : Lane::kLive;
}

void Links::send(const std::shared_ptr<cluster::Peer>& peer, cluster::Traffic traffic,
                 std::string_view frame, std::span<const Bytes> value, std::string_view trailer) {
  const Lane lane = lane_for(*peer, traffic);
  std::shared_ptr<Link>& link = links_[{peer.get(), lane}];
  if (!link) {
    link = std::make_shared<Link>(*this, peer, lane);
    dialer_.dial(
        peer->member.address, wire::Role::kPeer, {peer->member.id, peer->member.incarnation},
        [link](Result<wire::Dialed> dialed) { link->on_dialed(std::move(dialed)); }, kRedialPause);
  }
  wire::OutQueue& out = link->out();
  if (!is_answered(traffic) && out.held() > kMaxHintBacklog) return;
  const uint64_t before = out.size();
  out.text().append(frame);
  for (const Bytes part : value) out.borrow(part, true);
  out.text().append(trailer);
  if (is_answered(traffic)) link->expect_reply(out.size() - before);
  link->flush_for(traffic);
}

}  // namespace leasehold::node
