#include "wire/gate.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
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
// A crowd of starting clients makes the host busy, and each thread gets only its share of a core.
constexpr size_t kGreeters = 4;

}  // namespace

class Gate::Greeting final : public Connection {
 public:
  Greeting(Gate& gate, Fd socket, bool local)
      : Connection(Channel(std::move(socket))), gate_(gate), local_(local) {
    append_request(out_.text(), 0, challenge_);
  }

 private:
  size_t on_bytes(Bytes bytes) override {
    Bytes rest = bytes;
    const std::optional<Frame> frame = frames_.next(rest);
    Hello hello;
    if (!frame && !frames_.oversized()) return bytes.size();
    const bool decoded = frame && frame->header.type == Type::kHello && decode(frame->body, hello);
    const Options& options = gate_.options_;
    if (hello.protocol != kProtocol) {
      refuse(Status::kInvalid, other_protocol(kProtocol, hello.protocol));
    } else if (!decoded || !rest.empty() || hello.role > Role::kLifeline ||
               (local_ && hello.role != Role::kControl)) {
      refuse(Status::kInvalid,
             "malformed frame: expected a hello, and nothing more until the reply");
    } else if (!same_proof(hello.proof, prove(options.secret, medium_, challenge_, hello))) {
      refuse(Status::kUnauthorized, options.secret.empty()
                                        ? "the client has a secret, and the node has none"
                                        : "the client does not hold the node's secret");
    } else if (local_ && options.secret.empty() && !is_own_user(channel_.socket())) {
      refuse(Status::kUnauthorized,
             "without a secret, only the node's own user may map its segment");
    } else if (!gate_.begin_welcome(hello.role)) {
      refuse(Status::kBusy, "the node has as many connections as --max-connections allows");
    } else {
      hello.return_address = random_value<uint64_t>();
      Result<Channel> channel = welcome(hello);
      hello.name.resize(std::min(hello.name.size(), kMaxName));
      if (!channel.ok()) refuse(Status::kBusy, channel.error().message);
      gate_.end_welcome(std::move(channel), hello);
    }
    return bytes.size();
  }

  Result<Channel> welcome(const Hello& hello) {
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
    // Anyone can hold a port and pass a handshake on. It must then learn and change nothing.
    welcome.encrypted = !local_ && !options.secret.empty() &&
                        hello.route != route_of(channel_.socket(), End::kListener);
    welcome.return_address = hello.return_address;
    welcome.proof = prove(options.secret, medium_, challenge_, hello, welcome);
    std::string frame;
    append_frame(frame, {}, welcome);
    Fd socket = detach();
    LH_TRY(send_all(socket, frame, Time(0), files));
    if (rings) return Channel(std::move(socket), std::move(rings));
    return Channel(std::move(socket),
                   cipher_for(Side::kNode, options.secret, challenge_, hello, welcome));
  }

  void refuse(Status status, std::string message) {
    spdlog::debug("refused a connection: {}", message);
    append_frame(out_.text(), {.status = status}, Outcome{.message = std::move(message)});
    close_after_flush();
  }

  void on_silence(Duration /*silence*/) override {
    if (boot_time() - accepted_at_ > kGreetingTime) close();
  }

  Gate& gate_;
  bool local_;
  Time accepted_at_ = boot_time();
  Medium medium_ = medium_of(channel_.socket());
  Challenge challenge_{.nonce = random_value<Nonce>(),
                       .node = gate_.options_.node,
                       .incarnation = gate_.options_.incarnation};
  FrameReader frames_{kMaxHello};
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
  while (watched[2].revents == 0) {
    if (poll(watched.data(), watched.size(), -1) <= 0) continue;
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
  greeter.add(std::make_shared<Greeting>(*this, std::move(socket), local));
}

bool Gate::begin_welcome(Role role) {
  const Lock lock(mutex_);
  const size_t allowance = options_.peer_allowance();
  const size_t extra = role >= Role::kPeer ? allowance : std::min(options_.peers(), allowance);
  if (options_.connections() + welcoming_ >= options_.max_connections + extra) return false;
  ++welcoming_;
  return true;
}

void Gate::end_welcome(Result<Channel> channel, const Hello& hello) {
  const Lock lock(mutex_);
  --welcoming_;
  if (channel.ok()) options_.admit(*std::move(channel), hello);
}

}  // namespace leasehold::wire
