#include "wire/gate.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include "base/error.h"
#include "base/random.h"
#include "wire/dial.h"
#include "wire/frame_reader.h"
#include "wire/secret.h"

namespace leasehold::wire {
namespace {

constexpr uint32_t kMaxHello = 1024;
constexpr size_t kMaxName = 128;
constexpr Duration kGreetingTime = 10s;
constexpr Duration kBetweenWarnings = 10s;
// A crowd of starting clients makes the host busy, and each thread gets only its share of a core.
constexpr size_t kGreeters = 4;

}  // namespace

class Gate::Greeting final : public Connection {
 public:
  Greeting(Gate& gate, Loop& greeter, Fd socket, bool local)
      : Connection(Channel(std::move(socket))), gate_(gate), greeter_(greeter), local_(local) {
    append_request(out_.text(), 0, challenge_);
  }

 private:
  size_t on_bytes(Bytes bytes) override {
    if (place_) {
      close();  // Nothing may follow the hello until it has its reply.
    } else {
      tls_ ? advance_tls(bytes) : read_hello(bytes);
    }
    return bytes.size();
  }

  void read_hello(Bytes rest) {
    const std::optional<Frame> frame = frames_.next(rest);
    if (!frame && !frames_.oversized()) return;
    const bool decoded = frame && frame->header.type == Type::kHello && decode(frame->body, hello_);
    if (hello_.protocol != kProtocol)
      return refuse(Status::kInvalid, other_protocol(kProtocol, hello_.protocol));
    if (!decoded || !rest.empty() || hello_.role > Role::kHealth ||
        (local_ && hello_.role != Role::kControl)) {
      return refuse(Status::kInvalid,
                    "malformed frame: expected a hello, and nothing more until the reply");
    }
    const Options& options = gate_.options_;
    const bool is_job = hello_.job.nonce != 0;
    secret_ = is_job ? job_secret(options.secret, hello_.job) : options.secret;
    if (!same_proof(hello_.proof, prove(secret_, medium_, challenge_, hello_))) {
      return refuse(Status::kUnauthorized,
                    is_job            ? "the job's secret was not made from the node's secret"
                    : secret_.empty() ? "the client has a secret, and the node has none"
                                      : "the client does not hold the node's secret");
    }
    if (local_ && options.secret.empty() && !is_own_user(channel_.socket())) {
      return refuse(Status::kUnauthorized,
                    "without a secret, only the node's own user may map its segment");
    }
    if (is_job && !accept_job()) return;
    if (!needs_tls()) return admit();
    append_frame(out_.text(), {}, Empty{});
    tls_ = tls_for(Side::kNode, secret_, challenge_, hello_);
  }

  // If it is false, the hello has been refused.
  bool accept_job() {
    const JobAccess access = gate_.options_.access_of(hello_.job);
    if (hello_.role != Role::kControl && hello_.role != Role::kFetch) {
      refuse(Status::kUnauthorized, "a job's secret cannot act as a node");
    } else if (access == JobAccess::kNotYetKnown) {
      refuse(Status::kBusy, "the node has not heard of the secret's job yet");
    } else if (access == JobAccess::kNone) {
      refuse(Status::kUnauthorized, "the secret's job has been removed, or is another cluster's");
    } else if (local_ && access != JobAccess::kSharedMemory) {
      refuse(Status::kUnauthorized, "the job is not allowed shared memory");
    } else if (gate_.options_.is_crowding(hello_.job.nonce, gate_.places_for_clients())) {
      refuse(Status::kBusy, "the job has its part of the node's --max-connections");
    } else {
      return true;
    }
    return false;
  }

  // Anyone can hold a port and pass a handshake on. It must then learn and change nothing.
  bool needs_tls() const {
    const Options& options = gate_.options_;
    if (local_) return false;
    return options.require_tls || hello_.wants_tls ||
           (!options.secret.empty() && hello_.route != route_of(channel_.socket(), End::kListener));
  }

  void advance_tls(Bytes bytes) {
    const Result<bool> done = tls_->shake_hands(bytes, out_.text());
    if (done.ok()) return *done ? admit() : void();
    spdlog::debug("refused a connection: {}", done.error().message);
    close_after_flush();
  }

  void admit() {
    if (!gate_.begin_welcome(hello_.role)) {
      return refuse(Status::kBusy,
                    "the node has as many connections as --max-connections allows, or its limit on "
                    "open files");
    }
    if (hello_.role != Role::kControl) return pass();
    place_ = gate_.turnstile_->enter([&greeter = greeter_, weak = weak_from_this()] {
      greeter.post([weak] {
        const auto self = std::static_pointer_cast<Greeting>(weak.lock());
        if (self && self->place_) self->pass();
      });
    });
    if (place_->had_turn_at_once()) pass();
  }

  void pass() {
    std::shared_ptr<void> place = std::move(place_);
    hello_.lifeline_key = random_value<uint64_t>();
    Result<Channel> channel = welcome();
    hello_.name.resize(std::min(hello_.name.size(), kMaxName));
    channel.ok() ? channel->keep_until_served(std::move(place))
                 : refuse(Status::kBusy, channel.error().message);
    gate_.end_welcome(std::move(channel), hello_);
  }

  Result<Channel> welcome() {
    const Options& options = gate_.options_;
    Fd rings_file;
    std::optional<Rings> rings;
    std::vector<int> files;
    if (local_) {
      Result<Fd> created = Rings::create();
      LH_TRY(created);
      rings_file = std::move(*created);
      Result<Rings> mapped = Rings::map(rings_file, Side::kNode);
      LH_TRY(mapped);
      rings = std::move(*mapped);
      files = {rings_file.get()};
      if (options.segment_file >= 0) files.push_back(options.segment_file);
    }
    Welcome welcome{{}, options.node, options.incarnation, options.ticks(), gate_.local_socket_};
    welcome.lifeline_key = hello_.lifeline_key;
    welcome.proof = prove(secret_, medium_, challenge_, hello_, welcome);
    const std::string frame = last_frame(Status::kOk, welcome);
    Fd socket = detach();
    LH_TRY(send_all(socket, frame, Time(0), files));
    if (rings) return Channel(std::move(socket), std::move(rings));
    return Channel(std::move(socket), std::move(tls_));
  }

  template <typename Body>
  std::string last_frame(Status status, const Body& body) {
    std::string frame;
    append_frame(frame, {.status = status}, body);
    return tls_ ? tls_->records_of(frame) : frame;
  }

  void refuse(Status status, std::string message) {
    spdlog::debug("refused a connection: {}", message);
    out_.text() += last_frame(status, Outcome{.message = std::move(message)});
    close_after_flush();
  }

  void on_silence(Duration /*silence*/) override {
    if (!place_ && boot_time() - accepted_at_ > kGreetingTime) close();
  }

  void on_closed() override {
    if (std::exchange(place_, nullptr)) gate_.end_welcome(Error{Errc::kUnavailable, ""}, hello_);
  }

  Gate& gate_;
  Loop& greeter_;
  bool local_;
  Time accepted_at_ = boot_time();
  Medium medium_ = medium_of(channel_.socket());
  Challenge challenge_{.nonce = random_value<Nonce>(),
                       .node = gate_.options_.node,
                       .incarnation = gate_.options_.incarnation};
  FrameReader frames_{kMaxHello};
  Hello hello_;
  std::string secret_;  // The one that the hello claims.
  std::unique_ptr<Tls> tls_;
  std::shared_ptr<Turnstile::Place> place_;  // While it waits for its welcome.
};

Gate::Gate(Options options)
    : options_(std::move(options)),
      local_socket_(LocalSocket::here(options_.local_name.empty()
                                          ? fmt::format("leasehold-{:016x}", options_.incarnation)
                                          : options_.local_name)),
      stop_(eventfd(0, EFD_CLOEXEC)) {}

Result<std::unique_ptr<Gate>> Gate::open(Fd tcp, Options options) {
  auto gate = std::make_unique<Gate>(std::move(options));
  Result<Fd> local = bind_local(gate->local_socket_.name);
  LH_TRY(local);
  gate->tcp_ = std::move(tcp);
  gate->local_ = std::move(*local);
  if ((gate->tcp_ && listen(gate->tcp_.get(), SOMAXCONN) != 0) ||
      listen(gate->local_.get(), SOMAXCONN) != 0) {
    return fail(Errc::kInvalidArgument, "cannot listen: {}", errno_text());
  }
  if (!gate->options_.socket_dir.empty()) {
    auto file = SocketFile::listen(gate->options_.socket_dir, gate->local_socket_.name);
    LH_TRY(file);
    gate->file_ = *std::move(file);
    gate->local_socket_.add(*gate->file_);
  }
  while (gate->greeters_.size() < kGreeters)
    gate->greeters_.emplace_back("gate", Loop::Hooks{}).start();
  gate->files_at_start_ = std::max(Fd(dup(gate->stop_.get())).get(), 0);  // The first free number.
  gate->acceptor_ = std::thread(&Gate::accept_all, gate.get());
  return gate;
}

Gate::~Gate() {
  eventfd_write(stop_.get(), 1);
  if (acceptor_.joinable()) acceptor_.join();
}

void Gate::accept_all() {
  std::array<pollfd, 4> watched{{{tcp_.get(), POLLIN},
                                 {local_.get(), POLLIN},
                                 {stop_.get(), POLLIN},
                                 {file_ ? file_->socket().get() : -1, POLLIN}}};
  for (Time short_at = -kBetweenWarnings; watched[2].revents == 0;) {
    if (poll(watched.data(), watched.size(), -1) <= 0) continue;
    // The kernel keeps the rest in line, until some greetings have been refused or have lapsed.
    if (!has_files_to_greet()) {
      const Time now = boot_time();
      if (now - std::exchange(short_at, now) > kBetweenWarnings)
        spdlog::warn("cannot accept a connection yet; raise the limit on open files");
      std::this_thread::sleep_for(5ms);
      continue;
    }
    if (watched[0].revents != 0) accept_one(tcp_, false);
    if (watched[1].revents != 0) accept_one(local_, true);
    if (watched[3].revents != 0) accept_one(file_->socket(), true);
  }
}

void Gate::accept_one(const Fd& listener, bool local) {
  Fd socket(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket && (errno == EMFILE || errno == ENFILE)) {
    spdlog::warn("cannot accept a connection: {}; raise the limit on open files", errno_text());
    std::this_thread::sleep_for(250ms);
  }
  if (!socket) return;
  Loop& greeter = greeters_[accepted_++ % kGreeters];
  if (greeter.connections() >= options_.max_connections / kGreeters + 1024) return;
  if (!local) tune_tcp(socket);
  greeter.add(std::make_shared<Greeting>(*this, greeter, std::move(socket), local));
}

// Clients leave two such parts of the files that are left for connections, and greetings leave one.
size_t Gate::files_less(size_t parts) const {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const size_t files = limit.rlim_cur - std::min<size_t>(limit.rlim_cur, files_at_start_);
  return files - parts * std::min<size_t>(files / 16, 1024);
}

bool Gate::has_files_to_greet() const {
  size_t files = options_.connections();
  for (const Loop& greeter : greeters_) files += greeter.connections();
  return files < files_less(1);
}

size_t Gate::most_with_clients() const {
  return std::min(options_.max_connections + std::min(options_.peers(), options_.peer_allowance()),
                  files_less(2));
}

size_t Gate::places_for_clients() const {
  const size_t all = most_with_clients();
  return all - std::min(all, options_.connections());
}

bool Gate::begin_welcome(Role role) {
  const Lock lock(mutex_);
  const size_t most = role >= Role::kPeer ? options_.max_connections + options_.peer_allowance()
                                          : most_with_clients();
  if (options_.connections() + welcoming_ >= most) return false;
  ++welcoming_;
  return true;
}

void Gate::end_welcome(Result<Channel> channel, const Hello& hello) {
  const Lock lock(mutex_);
  --welcoming_;
  if (channel.ok()) options_.admit(*std::move(channel), hello);
}

}  // namespace leasehold::wire
