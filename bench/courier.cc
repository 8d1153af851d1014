#include "bench/courier.h"

#include <absl/strings/str_split.h>
#include <poll.h>
#include <sys/socket.h>

#include <cstring>

#include "base/error.h"
#include "base/key.h"
#include "base/units.h"
#include "bench/failure.h"
#include "bench/link.h"

namespace leasehold::bench {
namespace {

constexpr Duration kRedrawAfter = 20ms;  // After an offer is declined.
constexpr Duration kRepeatAfter = 100ms;
constexpr Duration kSilentAfter = 500ms;  // Then a machine is not drawn. It is greeted that often.
constexpr Duration kGoneAfter = 10s;      // Then nothing waits for it.
constexpr size_t kLargestDatagram = 64 * kKiB;

void send_datagram(const Fd& socket, sockaddr_in* to, Bytes header, std::string_view keys) {
  std::array<iovec, 2> pieces{{{const_cast<std::byte*>(header.data()), header.size()},
                               {const_cast<char*>(keys.data()), keys.size()}}};
  const msghdr message{.msg_name = to,
                       .msg_namelen = to == nullptr ? 0 : socklen_t{sizeof *to},
                       .msg_iov = pieces.data(),
                       .msg_iovlen = pieces.size()};
  // What goes to another machine is repeated if it is lost.
  if (sendmsg(socket.get(), &message, to == nullptr ? 0 : MSG_DONTWAIT) < 0 && to == nullptr)
    give_up("cannot post to the courier: {}", errno_text());
}

// Gives what follows the header, or nothing if no datagram is waiting.
template <typename Header>
std::optional<std::string_view> receive_datagram(const Fd& socket, Header& header,
                                                 std::string& buffer) {
  const ssize_t size = recv(socket.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size < static_cast<ssize_t>(sizeof header)) return std::nullopt;
  std::memcpy(static_cast<void*>(&header), buffer.data(), sizeof header);
  return std::string_view(buffer).substr(sizeof header, size - sizeof header);
}

}  // namespace

// Every machine runs the same program.
struct Courier::Header {
  Kind kind = Kind::kHello;
  bool finished = false;  // The sender will offer nothing more.
  uint32_t from = 0;
  uint64_t run = 0;
  uint64_t offer = 0;
  ObjectId first = 0;
  uint64_t count = 0;
  Duration age{};  // Since the objects were stored.
};

Outbox::Outbox() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    give_up("cannot make a pair of sockets: {}", errno_text());
  writers_end_ = Fd(ends[0]);
  couriers_end_ = Fd(ends[1]);
}

void Outbox::post(const Stored& stored) const {
  ++counts_->posted;
  send_datagram(writers_end_, nullptr, std::as_bytes(std::span(&stored, 1)), stored.keys);
}

Courier::Courier(const Settings& settings, const Outbox& outbox, Tally& tally)
    : outbox_(outbox),
      tally_(tally),
      run_(hash_bytes(settings.text("prefix"), settings.count("seed"))),
      own_(settings.count("machine")),
      socket_(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)),
      random_(run_ + own_),
      buffer_(kLargestDatagram, '\0') {
  for (const auto address : absl::StrSplit(settings.text("couriers"), ','))
    machines_.push_back({.address = ipv4_address(std::string(address))});
  const int room = 4 * kMiB;
  setsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUF, &room, sizeof room);
  const sockaddr_in& own = machines_.at(own_).address;
  if (bind(socket_.get(), reinterpret_cast<const sockaddr*>(&own), sizeof own) != 0)
    give_up("couriers: cannot bind this machine's address: {}", errno_text());
}

void Courier::run(absl::FunctionRef<bool()> writers_done, Deliver deliver) {
  Time last_post = boot_time();  // No later than when the last writer finished.
  for (Time now = last_post, greeted{}; !finished_ || !others_finished(now); now = boot_time()) {
    const bool more = !writers_done();
    if (more) last_post = now;
    collect();
    receive(deliver);
    send_parcels(boot_time());
    if (!more && !finished_ && (parcels_.empty() || now - last_post > kGoneAfter)) {
      finished_ = true;
      greeted = {};
      uint64_t& left = tally_.counts["objects_not_handed_over"];
      for (const auto& [offer, parcel] : std::exchange(parcels_, {})) left += parcel.stored.count;
    }
    if (now - greeted >= kSilentAfter) greet(greeted = now);
    std::array<pollfd, 2> sockets{
        {{socket_.get(), POLLIN, 0}, {outbox_.couriers_end_.get(), POLLIN, 0}}};
    const Idle idle;
    poll(sockets.data(), sockets.size(), (parcels_.empty() ? kRepeatAfter : kRedrawAfter) / 1ms);
  }
}

void Courier::collect() {
  Stored stored;
  while (const auto keys = receive_datagram(outbox_.couriers_end_, stored, buffer_)) {
    stored.keys = {};
    parcels_[++offers_] = {stored, std::string(*keys)};
  }
}

void Courier::receive(Deliver deliver) {
  Header header;
  while (const auto keys = receive_datagram(socket_, header, buffer_)) {
    if (header.run != run_ || header.from >= machines_.size()) continue;
    Machine& sender = machines_[header.from];
    sender.heard = true;
    sender.asked = kNever;
    sender.finished |= header.finished;
    if (header.kind == Kind::kHello) send(header.from, {.kind = Kind::kWelcome});
    if (header.kind == Kind::kOffer) answer(header, *keys, deliver);
    if (header.kind == Kind::kTaken || header.kind == Kind::kDeclined) note_answer(header);
  }
}

void Courier::answer(const Header& offer, std::string_view keys, Deliver deliver) {
  const auto [answer, is_new] =
      machines_[offer.from].answers.try_emplace(offer.offer, Kind::kDeclined);
  if (is_new && deliver({offer.first, offer.count, boot_time() - offer.age, keys}))
    answer->second = Kind::kTaken;
  send(offer.from, {.kind = answer->second, .offer = offer.offer});
}

void Courier::note_answer(const Header& answer) {
  auto entry = parcels_.extract(answer.offer);
  if (!entry) return;
  Parcel& parcel = entry.mapped();
  if (parcel.state == Parcel::State::kUnanswered) --outbox_.counts_->settled;
  if (answer.kind == Kind::kTaken) {
    ++outbox_.counts_->settled;
    return;
  }
  ++tally_.counts["offers_declined"];
  parcel.state = Parcel::State::kWaiting;
  parcel.due = boot_time() + kRedrawAfter;
  entry.key() = ++offers_;
  parcels_.insert(std::move(entry));
}

void Courier::send_parcels(Time now) {
  for (auto& [offer, parcel] : parcels_) {
    if (now < parcel.due) continue;
    if (parcel.state == Parcel::State::kWaiting) {
      const std::optional<size_t> drawn = draw(now);
      if (!drawn) continue;
      parcel.machine = *drawn;
      parcel.state = Parcel::State::kOffered;
    } else if (parcel.state == Parcel::State::kOffered &&
               machines_[parcel.machine].asked < now - kSilentAfter) {
      parcel.state = Parcel::State::kUnanswered;
      ++outbox_.counts_->settled;
    }
    parcel.due = now + kRepeatAfter;
    const Stored& stored = parcel.stored;
    send(parcel.machine,
         {.kind = Kind::kOffer,
          .offer = offer,
          .first = stored.first,
          .count = stored.count,
          .age = now - stored.time},
         parcel.keys);
  }
}

// Asks after the machines that it needs news of, and tells them of its own end.
void Courier::greet(Time now) {
  for (size_t number = 0; number < machines_.size(); ++number) {
    const Machine& machine = machines_[number];
    if (number != own_ && (finished_ || !machine.heard || machine.asked < now - kSilentAfter))
      send(number, {.kind = Kind::kHello});
  }
}

void Courier::send(size_t machine, Header header, std::string_view keys) {
  header.finished = finished_;
  header.from = own_;
  header.run = run_;
  Machine& to = machines_[machine];
  if (header.kind == Kind::kHello || header.kind == Kind::kOffer)
    to.asked = std::min(to.asked, boot_time());
  send_datagram(socket_, &to.address, std::as_bytes(std::span(&header, 1)), keys);
}

std::optional<size_t> Courier::draw(Time now) {
  const auto answers = [&](const Machine& machine) {
    return machine.heard && machine.asked >= now - kSilentAfter;
  };
  if (std::ranges::none_of(machines_, answers)) return std::nullopt;
  for (;;) {
    if (const size_t number = random_() % machines_.size(); answers(machines_[number]))
      return number;
  }
}

bool Courier::others_finished(Time now) const {
  return std::ranges::all_of(machines_, [&](const Machine& machine) {
    return &machine == &machines_[own_] || machine.finished || machine.asked < now - kGoneAfter;
  });
}

}  // namespace leasehold::bench
