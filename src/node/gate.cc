#include "node/gate.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include "base/error.h"
#include "base/random.h"
#include "wire/dial.h"
#include "wire/frame_reader.h"
#include "wire/secret.h"

namespace leasehold::node {
namespace {

using wire::Status;

constexpr uint32_t kMaxHello = 1024;
constexpr size_t kMaxName = 128;
constexpr Duration kGreetingTime = 10s;
// A crowd of starting clients makes the host busy, and each thread gets only its share of a core.
constexpr size_t kGreeters = 4;

}  // namespace

class Gate::Greeting final : public wire::Connection {
 public:
  Greeting(Gate& gate, Fd socket, bool local)
      : Connection(wire::Channel(std::move(socket))), gate_(gate), local_(local) {
    wire::append_request(out_.text(), 0, challenge_);
  }

 private:
  size_t on_bytes(Bytes bytes) override {
    Bytes rest = bytes;
    const std::optional<wire::Frame> frame = frames_.next(rest);
    wire::Hello hello;
    if (!frame && !frames_.oversized()) return bytes.size();
    const bool decoded =
        frame && frame->header.type == wire::Type::kHello && wire::decode(frame->body, hello);
    const Options& options = gate_.options_;
    if (hello.protocol != wire::kProtocol) {
      refuse(Status::kInvalid, wire::other_protocol(wire::kProtocol, hello.protocol));
    } else if (!decoded || !rest.empty() || hello.role > wire::Role::kPeer ||
               (local_ && hello.role != wire::Role::kControl)) {
      refuse(Status::kInvalid,
             "malformed frame: expected a hello, and nothing more until the reply");
    } else if (!wire::same_proof(hello.proof,
                                 wire::prove(options.secret, medium_, challenge_, hello))) {
      refuse(Status::kUnauthorized, options.secret.empty()
                                        ? "the client has a secret, and the node has none"
                                        : "the client does not hold the node's secret");
    } else if (local_ && options.secret.empty() && !wire::is_own_user(channel_.socket())) {
      refuse(Status::kUnauthorized,
             "without a secret, only the node's own user may map its segment");
    } else if (!gate_.begin_welcome(hello.role)) {
      refuse(Status::kBusy, "the node has as many connections as --max-connections allows");
    } else {
      Result<wire::Channel> channel = welcome(hello);
      hello.name.resize(std::min(hello.name.size(), kMaxName));
      if (!channel.ok()) refuse(Status::kBusy, channel.error().message);
      gate_.end_welcome(std::move(channel), hello);
    }
    return bytes.size();
  }

  Result<wire::Channel> welcome(const wire::Hello& hello) {
    const Options& options = gate_.options_;
    Fd rings_file;
    std::optional<wire::Rings> rings;
    std::vector<int> files;
    if (local_) {
      Result<Fd> created = wire::Rings::create();
      LH_TRY(created);
      rings_file = std::move(*created);
      Result<wire::Rings> mapped = wire::Rings::map(rings_file, wire::Side::kNode);
      LH_TRY(mapped);
      rings = std::move(*mapped);
      files = {rings_file.get()};
      if (options.segment_file >= 0) files.push_back(options.segment_file);
    }
    wire::Welcome welcome{
        {}, options.node, options.incarnation, options.ticks(), gate_.local_socket_};
    welcome.proof = wire::prove(options.secret, medium_, challenge_, hello, welcome);
    std::string frame;
    wire::append_frame(frame, {}, welcome);
    Fd socket = detach();
    LH_TRY(wire::send_all(socket, frame, Time(0), files));
    return wire::Channel(std::move(socket), std::move(rings));
  }

  void refuse(Status status, std::string message) {
    spdlog::debug("refused a connection: {}", message);
    wire::append_frame(out_.text(), {.status = status},
                       wire::Outcome{.message = std::move(message)});
    close_after_flush();
  }

  void on_silence(Duration silence) override {
    if (silence > kGreetingTime) close();
  }

  Gate& gate_;
  bool local_;
  wire::Medium medium_ = wire::medium_of(channel_.socket());
  wire::Challenge challenge_{.nonce = random_value<wire::Nonce>(),
                             .node = gate_.options_.node,
                             .incarnation = gate_.options_.incarnation};
  wire::FrameReader frames_{kMaxHello};
};

Gate::Gate(Options options)
    : options_(std::move(options)),
      local_socket_(wire::LocalSocket::here(
          options_.local_name.empty() ? fmt::format("leasehold-{:016x}", options_.incarnation)
                                      : options_.local_name)),
      stop_(eventfd(0, EFD_CLOEXEC)) {}

Result<std::unique_ptr<Gate>> Gate::open(Fd tcp, Options options) {
  auto gate = std::make_unique<Gate>(std::move(options));
  Result<Fd> local = wire::bind_local(gate->local_socket_.name);
  LH_TRY(local);
  gate->tcp_ = std::move(tcp);
  gate->local_ = std::move(*local);
  if ((gate->tcp_ && listen(gate->tcp_.get(), SOMAXCONN) != 0) ||
      listen(gate->local_.get(), SOMAXCONN) != 0) {
    return fail(Errc::kInvalidArgument, "cannot listen: {}", errno_text());
  }
  while (gate->greeters_.size() < kGreeters)
    gate->greeters_.emplace_back("gate", wire::Loop::Hooks{}).start();
  gate->acceptor_ = std::thread(&Gate::accept_all, gate.get());
  return gate;
}

Gate::~Gate() {
  eventfd_write(stop_.get(), 1);
  if (acceptor_.joinable()) acceptor_.join();
}

void Gate::accept_all() {
  std::array<pollfd, 3> watched{
      {{tcp_.get(), POLLIN}, {local_.get(), POLLIN}, {stop_.get(), POLLIN}}};
  while (watched[2].revents == 0) {
    if (poll(watched.data(), watched.size(), -1) <= 0) continue;
    if (watched[0].revents != 0) accept_one(tcp_, false);
    if (watched[1].revents != 0) accept_one(local_, true);
  }
}

void Gate::accept_one(const Fd& listener, bool local) {
  Fd socket(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket && (errno == EMFILE || errno == ENFILE)) {
    spdlog::warn("cannot accept a connection: {}; raise the limit on open files", errno_text());
    std::this_thread::sleep_for(250ms);
  }
  if (!socket) return;
  wire::Loop& greeter = greeters_[accepted_++ % kGreeters];
  if (greeter.connections() >= options_.max_connections / kGreeters + 1024) return;
  if (!local) wire::tune_tcp(socket);
  greeter.add(std::make_shared<Greeting>(*this, std::move(socket), local));
}

bool Gate::begin_welcome(wire::Role role) {
  const Lock lock(mutex_);
  const size_t extra = role == wire::Role::kPeer ? options_.peer_allowance() : 0;
  if (options_.connections() + welcoming_ >= options_.max_connections + extra) return false;
  ++welcoming_;
  return true;
}

void Gate::end_welcome(Result<wire::Channel> channel, const wire::Hello& hello) {
  const Lock lock(mutex_);
  --welcoming_;
  if (channel.ok()) options_.admit(*std::move(channel), hello);
}

}  // namespace leasehold::node
