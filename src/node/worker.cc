#include "node/worker.h"

#include <spdlog/spdlog.h>

#include "base/random.h"

namespace leasehold::node {
namespace {

constexpr Duration kDialTime = 1s;
constexpr Duration kConnectTime = 500ms;  // TCP would repeat a lost first packet only after 1 s.
constexpr Duration kRedialPause = 100ms;
// TCP backs off for ever longer after a cut, so a link that is stuck this long is made anew.
constexpr Duration kStuckLink = 2s;
constexpr Duration kUnheardLink =
    1s;  // The same for live bytes that the peer's kernel has not had.
constexpr uint64_t kMaxHintBacklog = 4 * kMiB;
// An idle hint leaves with the next frame, or once it has waited this long or has this much
// company.
constexpr Duration kIdleHintWait = 100ms;
constexpr uint64_t kIdleHintBytes = 4 * kKiB;
constexpr Duration kBusyAfterWrite = 500ms;

}  // namespace

// A connection that a client or a peer opened to this node.
class Worker::Client final : public wire::Connection, public cluster::Outlet {
 public:
  Client(Worker& worker, wire::Channel channel) : Connection(std::move(channel)), worker_(worker) {}

  static std::shared_ptr<Client> open(Worker& worker, wire::Channel channel,
                                      const wire::Hello& hello) {
    auto client = std::make_shared<Client>(worker, std::move(channel));
    client->session_.emplace(
        worker.engine_, hello.role,
        cluster::Session::Ports{client->out_.text(), client,
                                [raw = client.get()] { return raw->congested(); },
                                worker.options_.delegate, client->counts_});
    const Lock lock(worker.mutex_);
    if (hello.role == wire::Role::kControl) worker.names_[&client->counts_] = hello.name;
    return client;
  }

  void reply(uint32_t id, wire::Status status, Version version, std::string message) override {
    if (closed_) return;
    if (worker_.loop_.is_current()) {
      session_->reply(id, status, version, std::move(message));
      return flush_soon();
    }
    worker_.loop_.post(
        [self = std::static_pointer_cast<Client>(shared_from_this()), id, status, version,
         message = std::move(message)] { self->reply(id, status, version, message); });
  }

  bool closed() const override { return closed_; }

 private:
  size_t on_bytes(Bytes bytes) override {
    cluster::Context context = worker_.context();
    const size_t used = session_->feed(context, bytes);
    if (session_->broken()) close_after_flush();
    return used;
  }

  void on_silence(Duration silence) override {
    if (silence < worker_.options_.stall_timeout ||
        !(session_->within_request() || session_->broken()))
      return;
    spdlog::warn("closed a connection that stalled in the middle of a request");
    close();
  }

  void on_closed() override {
    closed_ = true;
    session_.reset();
    const Lock lock(worker_.mutex_);
    worker_.names_.erase(&counts_);
  }

  Worker& worker_;
  cluster::SessionCounts counts_;
  std::optional<cluster::Session> session_;
  std::atomic<bool> closed_{false};
};

// A connection from this worker to a peer. Frames queue on it while it is being dialled.
class Worker::Link final : public wire::Connection {
 public:
  Link(Worker& worker, std::shared_ptr<cluster::Peer> peer, bool bulk)
      : Connection(wire::Channel(Fd())), worker_(worker), peer_(std::move(peer)), bulk_(bulk) {}

  // It blocks, so it runs on a thread of its own.
  void dial() {
    const Time deadline = boot_time() + kDialTime;
    auto dialed = std::make_shared<Result<wire::Dialed>>(
        wire::greet(wire::connect_tcp(peer_->member.address, boot_time() + kConnectTime),
                    wire::Role::kPeer, worker_.options_.credentials, deadline));
    if (dialed->ok() && (*dialed)->welcome.incarnation != peer_->member.incarnation) {
      *dialed = Error{Errc::kUnavailable, "another process is there now"};
    }
    if (!dialed->ok()) {
      spdlog::log(
          dialed->error().code == Errc::kUnavailable ? spdlog::level::debug : spdlog::level::err,
          "cannot reach the peer {}: {}", peer_->member.address, dialed->error().message);
      std::this_thread::sleep_for(kRedialPause);
    }
    worker_.loop_.post([self = std::static_pointer_cast<Link>(shared_from_this()), dialed] {
      if (!dialed->ok()) return self->on_closed();
      wire::give_up_after((*dialed)->socket, self->bulk_ ? kStuckLink : kUnheardLink);
      self->channel_ = wire::Channel(std::move((*dialed)->socket));
      self->worker_.loop_.add(self);
    });
  }

  void expect_reply() {
    ++unanswered_;
    busy_for_ = kBusyAfterWrite;
  }

  // A hint waits only on a link that has carried a write of late, and so is likely to again.
  void flush_for(cluster::Traffic traffic) {
    if (traffic != cluster::Traffic::kIdleHint || busy_for_ <= 0s || out_.size() >= kIdleHintBytes)
      flush_soon();
  }

  void end_hint_wait() {
    busy_for_ = std::max<Duration>(busy_for_ - kIdleHintWait, 0s);
    if (!out_.empty()) flush_soon();
  }

 private:
  size_t on_bytes(Bytes bytes) override {
    cluster::Context context = worker_.context();
    bool sound = true;
    for (Bytes rest = bytes; sound && !rest.empty();) {
      const std::optional<wire::Frame> frame = frames_.next(rest);
      sound = frame ? worker_.engine_.on_peer_reply(context, *peer_, frame->header, frame->body)
                    : !frames_.oversized();
      if (frame) --unanswered_;
    }
    worker_.engine_.leave(context);
    if (!sound) close();
    return bytes.size();
  }

  void on_silence(Duration silence) override {
    if (peer_->retired || (silence > kStuckLink && (unanswered_ > 0 || !out_.empty()))) close();
  }

  void on_closed() override {
    worker_.engine_.link_broke(*peer_);
    worker_.links_.erase({peer_.get(), bulk_});
  }

  bool congested() const override { return false; }
  // A hint must leave before the grant that it tells of, to survive this process's death.
  bool urgent() const override { return true; }

  Worker& worker_;
  std::shared_ptr<cluster::Peer> peer_;
  bool bulk_;
  Duration busy_for_{0};
  int64_t unanswered_ = 0;
  wire::FrameReader frames_{wire::kMaxRequest};
};

Worker::Worker(cluster::Engine& engine, Options options)
    : engine_(engine),
      options_(std::move(options)),
      evictor_{.random = random_value<uint64_t>()},
      loop_(options_.ticks ? "timers" : "control",
            options_.ticks
                ? wire::Loop::Hooks{[this] { tick(); }, engine.replica.store().options().tick()}
                : wire::Loop::Hooks{[this] { flush_idle_hints(); }, kIdleHintWait}) {
  loop_.start();
}

void Worker::stop() {
  loop_.stop();
  dialers_.clear();
  links_.clear();
}

void Worker::tick() {
  cluster::Context ticking = context();
  engine_.tick(ticking);
}

void Worker::flush_idle_hints() {
  for (const auto& [name, link] : links_) link->end_hint_wait();
}

void Worker::serve(wire::Channel channel, const wire::Hello& hello) {
  loop_.add(Client::open(*this, std::move(channel), hello));
}

void Worker::add_counts(std::map<std::string, ClientCounts>& by_name) {
  const Lock lock(mutex_);
  for (const auto& [counts, name] : names_) {
    if (counts->grants == 0 && counts->releases == 0) continue;
    ClientCounts& sum = by_name[name];
    sum.grants += counts->grants;
    sum.releases += counts->releases;
  }
}

void Worker::send(const std::shared_ptr<cluster::Peer>& peer, cluster::Traffic traffic,
                  std::string_view frame, std::span<const Bytes> value, std::string_view trailer) {
  const bool bulk = traffic == cluster::Traffic::kBulk;
  std::shared_ptr<Link>& link = links_[{peer.get(), bulk}];
  if (!link) {
    link = std::make_shared<Link>(*this, peer, bulk);
    std::erase_if(dialers_, [](const auto& dialer) {
      return dialer.wait_for(0s) == std::future_status::ready;
    });
    dialers_.push_back(std::async(std::launch::async, [raw = link.get()] { raw->dial(); }));
  }
  wire::OutQueue& out = link->out();
  if (is_answered(traffic)) {
    link->expect_reply();
  } else if (out.held() > kMaxHintBacklog) {
    return;
  }
  out.text().append(frame);
  for (const Bytes part : value) out.borrow(part, true);
  out.text().append(trailer);
  link->flush_for(traffic);
}

}  // namespace leasehold::node
