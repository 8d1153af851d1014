#include "node/gate.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include "base/error.h"
#include "base/random.h"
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

bool same_user(int socket) {
  ucred peer{};
  socklen_t length = sizeof peer;
  return getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &length) == 0 &&
         (peer.uid == geteuid() || peer.uid == 0);
}

}  // namespace

std::string local_socket_name(uint64_t incarnation) {
  return fmt::format("leasehold-{:016x}", incarnation);
}

class Gate::Greeting final : public wire::Connection {
 public:
  Greeting(Gate& gate, Fd socket, bool local)
      : Connection(wire::Channel(std::move(socket))), gate_(gate), local_(local) {
    wire::append_request(out_.text(), 0, wire::Challenge{.nonce = nonce_});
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
      refuse(Status::kInvalid,
             fmt::format("the node speaks protocol {}, not {}", wire::kProtocol, hello.protocol));
    } else if (!decoded || !rest.empty() || hello.role > wire::Role::kPeer ||
               (local_ && hello.role != wire::Role::kControl)) {
      refuse(Status::kInvalid,
             "malformed frame: expected a hello, and nothing more until the reply");
    } else if (!wire::same_proof(hello.proof, wire::prove(options.secret, wire::Side::kClient,
                                                          nonce_, hello.nonce))) {
      refuse(Status::kUnauthorized, options.secret.empty()
                                        ? "the client has a secret, and the node has none"
                                        : "the client does not hold the node's secret");
    } else if (local_ && options.secret.empty() && !same_user(channel_.fd())) {
      refuse(Status::kUnauthorized,
             "without a secret, only the node's own user may map its segment");
    } else if (!gate_.begin_welcome(hello.role)) {
      refuse(Status::kBusy, "the node has as many connections as --max-connections allows");
    } else {
      hello.name.resize(std::min(hello.name.size(), kMaxName));
      Result<wire::Channel> channel = welcome(hello);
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
      files = {rings_file.get(), options.segment_file};
    }
    std::string frame;
    wire::append_frame(
        frame, {},
        wire::Welcome{wire::prove(options.secret, wire::Side::kNode, nonce_, hello.nonce),
                      options.node, options.incarnation, gate_.local_name_});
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
  wire::Nonce nonce_ = random_value<wire::Nonce>();
  wire::FrameReader frames_{kMaxHello};
};

Gate::Gate(Options options)
    : options_(std::move(options)),
      local_name_(local_socket_name(options_.incarnation)),
      stop_(eventfd(0, EFD_CLOEXEC)) {}

Result<std::unique_ptr<Gate>> Gate::open(Fd tcp, Options options) {
  auto gate = std::make_unique<Gate>(std::move(options));
  Result<Fd> local = wire::bind_local(gate->local_name_);
  LH_TRY(local);
  gate->tcp_ = std::move(tcp);
  gate->local_ = std::move(*local);
  if (listen(gate->tcp_.get(), SOMAXCONN) != 0 || listen(gate->local_.get(), SOMAXCONN) != 0) {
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
  if (role != wire::Role::kPeer && options_.connections() + welcoming_ >= options_.max_connections)
    return false;
  ++welcoming_;
  return true;
}

void Gate::end_welcome(Result<wire::Channel> channel, const wire::Hello& hello) {
  const Lock lock(mutex_);
  --welcoming_;
  if (channel.ok()) options_.admit(*std::move(channel), hello);
}

}  // namespace leasehold::node
