#include "process.h"

#include "base/error.h"
#include "control/fake/fake_lifeline.h"
#include "control/fake/fake_storage.h"
#include "fleet.h"
#include "wire/dial.h"

namespace leasehold::sim {
namespace {

constexpr size_t kWorkers = 3;
constexpr Duration kRedialPause = 100ms;
constexpr Duration kUnheardLink = 400ms;  // As LinkMonitor would find.
constexpr Duration kStuckLink = 2s;
constexpr Duration kStallTimeout = 2s;
constexpr uint64_t kPieceSize = 16;

// As in node::Links. A node's urgent traffic has a lane of its own only behind a backlog.
enum class Lane : uint8_t { kLive, kBulk, kUrgent };

std::string describe(std::string_view frame) {
  wire::Header header;
  wire::Envelope sent;
  wire::Decoder{frame}(header, sent);
  if (header.id == 0 || header.type == wire::Type::kPiece ||
      header.type >= queue::Service::kFirstType)
    return fmt::format("type {}", static_cast<int>(header.type));
  return fmt::format("request {}: {} type {} origin {} term {} version {:x} link {}", header.id,
                     sent.key, static_cast<int>(header.type), static_cast<int>(sent.origin),
                     sent.term, sent.version, sent.link);
}

}  // namespace

// A thread of the node, with its own links to each peer.
class Process::Worker final : public cluster::Links {
 public:
  explicit Worker(Process& process)
      : process_(process), world_(process.fleet_.world), evictor_{.random = world_.bits()} {}

  cluster::Context context() { return {store::Guard(*process_.store_), evictor_, *this}; }

  void send(const std::shared_ptr<cluster::Peer>& peer, cluster::Traffic traffic,
            std::string_view frame, std::span<const Bytes> value,
            std::string_view trailer) override {
    if (world_.tracing())
      world_.trace("node {} to {}: {}", process_.self().address, peer->member.address,
                   describe(frame));
    process_.crossings_.sent(peer->member.incarnation, frame);
    Link& link = link_to(peer, lane_for(traffic));
    if (is_answered(traffic) && link.unanswered++ == 0) link.moved = world_.now();
    if (!link.socket) return;
    const Duration queue = process_.fleet_.network.write_queues[peer->member.address];
    link.socket->out->lag_by(lags_[link.lane].out + queue);
    link.socket->in->lag_by(lags_[link.lane].back);
    link.socket->out->send(std::string(frame));
    if (trailer.empty()) return;
    link.socket->out->send_late([segment = process_.machine_.segment,
                                 parts = std::vector(value.begin(), value.end()),
                                 digest = std::string(trailer)] {
      std::string bytes;
      for (const Bytes part : parts) bytes.append(as_text(part));
      return bytes + digest;
    });
  }

  void close_links(bool all) {
    links_.remove_if([&](Link& link) {
      const Duration silence = world_.now() - link.moved;
      if (link.unanswered > 0 && silence > kUnheardLink && is_cut(link))
        link.peer->out_of_reach = true;
      // A node gives 10 s to writes that wait at a peer whose kernel still hears the link.
      const Duration stuck =
          kStuckLink + process_.fleet_.network.write_queues[link.peer->member.address];
      const bool broken =
          all || link.ended || link.peer->retired ||
          (link.socket ? link.unanswered > 0 && silence > stuck : silence > kRedialPause);
      if (broken) process_.engine_->link_broke(*link.peer);
      return broken;
    });
  }

  void lag_lanes(Duration most) {
    const auto draw = [&](size_t chance) {
      return world_.percent(chance) ? world_.up_to(most) : 0s;
    };
    for (const Lane lane : {Lane::kLive, Lane::kBulk, Lane::kUrgent})
      lags_[lane] = {draw(lane == Lane::kBulk ? 80 : 30), draw(15)};
  }

 private:
  struct Lag {
    Duration out{0};
    Duration back{0};
  };

  struct Link {
    std::shared_ptr<cluster::Peer> peer;
    Lane lane{};
    Time moved{0};
    std::optional<Socket> socket;  // Empty if the dial failed.
    wire::FrameReader frames{wire::kMaxRequest};
    int unanswered = 0;
    bool ended = false;
  };

  bool is_cut(const Link& link) const {
    const Network& network = process_.fleet_.network;
    const int here = process_.machine_.host;
    const int there = std::stoi(link.peer->member.address);
    return !network.passes(here, there) || !network.passes(there, here);
  }

  Lane lane_for(cluster::Traffic traffic) {
    if (traffic == cluster::Traffic::kBulk) return Lane::kBulk;
    return traffic == cluster::Traffic::kUrgent && lags_[Lane::kLive].out > 0s ? Lane::kUrgent
                                                                               : Lane::kLive;
  }

  Link& link_to(const std::shared_ptr<cluster::Peer>& peer, Lane lane) {
    for (Link& link : links_) {
      if (link.peer == peer && link.lane == lane) return link;
    }
    Link& link = links_.emplace_back(Link{peer, lane, world_.now()});
    Process* other = process_.fleet_.process_at(peer->member.address);
    if (other == nullptr || other->self().incarnation != peer->member.incarnation) return link;
    link.socket.emplace(other->accept(process_.life_, wire::Role::kPeer));
    link.socket->in->listen({[this, &link](std::string_view bytes) { on_replies(link, bytes); },
                             [&link] { link.ended = true; }});
    return link;
  }

  void on_replies(Link& link, std::string_view bytes) {
    cluster::Context here = context();
    link.moved = world_.now();
    for (Bytes rest = as_bytes(bytes); const auto frame = link.frames.next(rest);) {
      world_.trace("node {} hears from {}: request {} has status {}", process_.self().address,
                   link.peer->member.address, frame->header.id,
                   static_cast<int>(frame->header.status));
      --link.unanswered;
      process_.crossings_.heard(link.peer->member.incarnation, frame->header.id);
      LH_CHECK(process_.engine_->on_peer_reply(here, *link.peer, frame->header, frame->body));
    }
    process_.engine_->leave(here);
  }

  Process& process_;
  World& world_;
  store::Evictor evictor_;
  std::list<Link> links_;
  std::map<Lane, Lag> lags_;
};

// A connection that a client or a peer opened.
class Process::Accepted final : public cluster::Outlet,
                                public std::enable_shared_from_this<Accepted> {
 public:
  Accepted(Process& process, Socket socket)
      : process_(process),
        world_(process.fleet_.world),
        worker_(*process.workers_[world_.below(kWorkers - 1)]),
        socket_(std::move(socket)) {}

  void open(wire::Role role) {
    session_.emplace(*process_.engine_, role,
                     cluster::Session::Ports{out_, weak_from_this(), [] { return false; },
                                             std::bind_front(&Accepted::delegate, this)});
    socket_->in->listen({[this](std::string_view bytes) { on_bytes(bytes); }, [this] { close(); }});
  }

  void reply(uint32_t id, wire::Response response) override {
    world_.after(world_.up_to(50us), process_.life_, [=, self = shared_from_this()] {
      if (self->closed()) return;
      self->session_->reply(id, response);
      self->socket_->out->send(std::exchange(self->out_, {}));
    });
  }

  bool closed() const override { return !session_; }
  bool stalled() const {
    return session_ && session_->within_request() && world_.now() - heard_ > kStallTimeout;
  }
  void close() {
    session_.reset();
    socket_.reset();
  }

 private:
  void on_bytes(std::string_view bytes) {
    heard_ = world_.now();
    const bool whole_frame = !session_->within_request();
    cluster::Context context = worker_.context();
    session_->feed(context, as_bytes(bytes));
    LH_CHECK(!session_->broken());
    if (whole_frame) process_.fleet_.overhear(process_.machine_, bytes, out_);
    socket_->out->send(std::exchange(out_, {}));
  }

  // Simulated clients ask for no statistics.
  void delegate(wire::Type type, const std::string& json, const cluster::Waiter& waiter) {
    LH_CHECK(type == wire::Type::kAdmin);
    world_.after(world_.up_to(50us), process_.life_, [&process = process_, json, waiter] {
      process.controller_->handle(json, [waiter](const Result<std::string>& answer) {
        waiter.reply(answer.ok() ? wire::Status::kOk : wire::Status::kBusy, 0, {});
      });
    });
  }

  Process& process_;
  World& world_;
  Worker& worker_;
  std::optional<Socket> socket_;
  std::string out_;
  std::optional<cluster::Session> session_;
  Time heard_{0};
};

Process::Process(Fleet& fleet, Machine& machine)
    : fleet_(fleet),
      machine_(machine),
      life_(std::make_shared<Life>(Life{machine.host})),
      crossings_(fleet.world),
      queues_(machine.clock, fleet.setting.queue_slice()),
      etcd_(fleet.etcd, wiring()) {
  World& world = fleet.world;
  const segment::Header& header = machine.segment->header();
  machine.segment->come_alive(world.bits());
  store::Options options{.timing = kTiming};
  if (fleet.setting.has_long_leases) options.timing.ttl = 30s;
  options.before_eviction = [&fleet, host = machine.host](std::string_view key, Version version) {
    fleet.world.trace("node {} evicts {} version {:x}", host, key, version);
    fleet.history.keys[std::string(key)].evictions.emplace(version, fleet.world.now());
  };
  queues_.observe(options);
  auto store = store::Store::open(*machine.segment, machine.clock, options);
  LH_CHECK(store.ok());
  store_ = std::move(*store);

  const std::string address = machine.address();
  cluster::EngineOptions engine{.self = {header.node_id, header.incarnation, header.boots, address,
                                         fleet.host_name(machine), header.geometry.memory},
                                .stall_timeout = kStallTimeout,
                                .repair_rate = fleet.setting.repair_rate,
                                .checkpoint_at = fleet.setting.checkpoint_at};
  engine.self.lease_time = store_->options().timing.of_item();
  if (fleet.setting.hosts_are_racks) engine.self.rack = std::exchange(engine.self.host, address);
  if (fleet.setting.large_puts) engine.piece_size = kPieceSize;
  for (unsigned char& byte : engine.token_secret) byte = world.bits();
  if (fleet.setting.lone)
    engine.lone_origin = 1h + world.now() + fleet.history.clock_jumps + world.now() / 10;
  engine_ = std::make_unique<cluster::Engine>(*store_, machine.clock, engine);
  queues_.attach(*engine_);
  engine_->tick_within = std::bind_front(&Process::tick_early, this);
  while (workers_.size() < kWorkers) workers_.push_back(std::make_unique<Worker>(*this));
  if (!fleet.setting.lone) {
    controller_ = std::make_unique<control::Controller>(
        control::ClusterOptions{.copies = fleet.setting.copies,
                                .rejoin_wait = fleet.setting.rejoin_wait,
                                .wall_clock = [] { return Duration{0}; }},
        engine.self, machine.clock, etcd_, *this, *engine_,
        control::storage_in(machine.segment->notes));
  }
  world.after(world.up_to(20ms), life_, [this] { tick(); });
}

Process::~Process() {
  life_->alive = false;
  machine_.segment->die();
  for (const auto& each : accepted_) each->close();
}

control::FakeLink::Wiring Process::wiring() {
  return {
      .at_etcd = std::bind_front(&Fleet::at_etcd, &fleet_),
      .at_node = [world = &fleet_.world, life = life_](
                     Duration delay, Action task) { world->after(delay, life, std::move(task)); },
      .travel_time = std::bind_front(&Fleet::travel_to_etcd, &fleet_, machine_.host)};
}

Socket Process::accept(const std::shared_ptr<Life>& dialer, wire::Role role) {
  auto requests = std::make_shared<Pipe>(fleet_.network, dialer->host, life_);
  auto replies = std::make_shared<Pipe>(fleet_.network, life_->host, dialer);
  accepted_.emplace_back(std::make_shared<Accepted>(*this, Socket(requests, replies)))->open(role);
  return {replies, requests};
}

void Process::call(const Member& member, std::string json, control::Callback<std::string> done) {
  Network& network = fleet_.network;
  const auto reply = [&network, life = life_, done = control::first_only(std::move(done))](
                         Duration delay, const Result<std::string>& result) {
    network.world.after(delay, life, [done, result] { done(result); });
  };
  reply(control::kPeerTimeout, fail(Errc::kUnavailable, "timed out"));
  Process* other = fleet_.process_at(member.address);
  const Machine& machine = fleet_.machines[std::stoul(member.address)];
  if (!network.passes(life_->host, machine.host)) return;
  const auto refuse = [&network, &machine, reply, from = life_->host] {
    if (machine.refuses && network.passes(machine.host, from))
      reply(network.delay(), fail(Errc::kUnavailable, "refused"));
  };
  if (other == nullptr) return refuse();
  const Duration delay = network.delay() + network.lag(life_->host, machine.host);
  if (other->self().incarnation != member.incarnation) {
    if (network.passes(machine.host, life_->host)) reply(delay, wire::another_is_there());
    return;
  }
  network.world.after(delay, [refuse, life = other->life_] {
    if (!life->alive) refuse();  // It died while the request was on its way.
  });
  network.world.after(delay, other->life_,
                      [&network, other, reply, from = life_->host, json = std::move(json)] {
                        other->controller_->handle(json, [&](const Result<std::string>& result) {
                          if (network.passes(other->life_->host, from))
                            reply(network.delay() + network.lag(other->life_->host, from), result);
                        });
                      });
}

void Process::tie(const Member& member,
                  control::Callback<std::shared_ptr<control::Lifeline>> done) {
  const Machine& other = fleet_.machines[std::stoul(member.address)];
  const auto in_reach = [&network = fleet_.network, &other, host = life_->host] {
    return (other.process || other.refuses) && network.passes(host, other.host) &&
           network.passes(other.host, host);
  };
  const auto ended = [&other, tied = member.incarnation] {
    return other.refuses && (!other.process || other.process->self().incarnation != tied);
  };
  std::shared_ptr<control::Lifeline> lifeline;
  if (member.incarnation % 4 != 0)  // The rest are behind relays.
    lifeline = std::make_shared<control::FakeLifeline>(in_reach, ended);
  call(member, R"({"op": "ping"})",
       [lifeline, done = std::move(done)](const Result<std::string>& reply) {
         reply.ok() ? done(lifeline) : done(reply.error());
       });
}

void Process::break_links() {
  for (const auto& worker : workers_) {
    if (fleet_.world.percent(50)) worker->close_links(true);
  }
  for (const auto& each : accepted_) {
    if (fleet_.world.percent(20)) each->close();
  }
}

void Process::lag_lanes(Duration most) {
  for (const auto& worker : workers_) worker->lag_lanes(most);
}

void Process::run_timers() {
  cluster::Context context = workers_.back()->context();
  engine_->tick(context);
  machine_.leases->check(true);
  if (controller_) controller_->tick(std::exchange(overslept_, 0s));
}

void Process::tick_early(Duration time) {
  fleet_.world.after(time + 50us, life_, [this, number = ++early_ticks_] {
    if (number != early_ticks_) return;
    cluster::Context context = workers_.back()->context();
    engine_->tick(context);
    if (controller_) controller_->report();
  });
}

void Process::tick() {
  for (const auto& worker : workers_) worker->close_links(false);
  accepted_.remove_if([](const std::shared_ptr<Accepted>& each) {
    if (each->stalled()) each->close();
    return each->closed();
  });
  run_timers();
  const Duration period = store_->options().tick();
  fleet_.world.after(period, life_, [this, due = fleet_.world.now() + period] {
    overslept_ = fleet_.world.now() - due;
    tick();
  });
}

}  // namespace leasehold::sim
