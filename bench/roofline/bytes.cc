// The least CPU time that large rollouts can take over TCP: bare streams from a writer to a head to
// a tail, and from a node's memory to a reader, with no protocol. Every byte is checksummed where
// the product does so, and the reader compares it as `relay` does. Each line changes one thing.
#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/socket.h>

#include <cstring>
#include <functional>
#include <future>

#include "base/check.h"
#include "base/checksum.h"
#include "bench/failure.h"
#include "wire/socket.h"
#include "wire/splice.h"

namespace leasehold::bench {
namespace {

constexpr size_t kValue = 6 * kMiB;
constexpr size_t kValues = 400;
constexpr size_t kStored = 100;  // Far more than any cache holds.
constexpr size_t kInBatch = 4;
constexpr double kReadsPerPut = 1.5;

enum class Send : uint8_t { kKeptPipe, kSplicer, kCopy };
enum class Receive : uint8_t { kStreamed, kCached, kInPlace };

struct Way {
  const char* name;
  Send send = Send::kKeptPipe;
  Receive receive = Receive::kStreamed;
  size_t step = 256 * kKiB;
  size_t piece = kMiB;
  int low_water = 1;
};

class Values {
 public:
  explicit Values(size_t count)
      : count_(count),
        memory_(map_memory(count * kValue, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS)) {
    LH_CHECK(memory_);
    madvise(memory_.get(), count * kValue, MADV_HUGEPAGE);
    std::memset(memory_.get(), 1, count * kValue);
  }
  MutableBytes operator[](size_t i) const { return {memory_.get() + i % count_ * kValue, kValue}; }

 private:
  size_t count_;
  Mapping memory_;
};

class Stream {
 public:
  explicit Stream(const Way& way) : way_(way) {
    const wire::Listener listener = must(wire::bind_tcp("127.0.0.1:0"));
    LH_CHECK(listen(listener.socket.get(), 1) == 0);
    in_ = must(wire::connect_tcp(listener.address.text(), boot_time() + 10s));
    await(listener.socket, POLLIN);
    out_ = Fd(accept4(listener.socket.get(), nullptr, nullptr, SOCK_CLOEXEC));
    setsockopt(out_.get(), SOL_SOCKET, SO_RCVLOWAT, &way.low_water, sizeof way.low_water);
    std::array<int, 2> ends{};
    LH_CHECK(pipe2(ends.data(), O_CLOEXEC) == 0 && fcntl(ends[1], F_SETPIPE_SZ, kMiB) > 0);
    pipe_ = {Fd(ends[0]), Fd(ends[1])};
  }

  void send(Bytes bytes) {
    while (!bytes.empty()) {
      const ssize_t sent = send_some({const_cast<std::byte*>(bytes.data()), bytes.size()});
      bytes = bytes.subspan(std::max<ssize_t>(sent, 0));
      if (!bytes.empty()) await(in_, POLLOUT);
    }
  }
  void end() const { shutdown(in_.get(), SHUT_WR); }

  Bytes receive(MutableBytes into) const {
    const ssize_t size = recv(out_.get(), into.data(), std::min(into.size(), way_.step), 0);
    LH_CHECK(size > 0);
    return into.first(size);
  }

 private:
  static void await(const Fd& socket, int16_t event) {
    pollfd wanted{socket.get(), event, 0};
    poll(&wanted, 1, -1);
  }

  ssize_t send_some(iovec part) {
    if (way_.send == Send::kCopy) return write(in_.get(), part.iov_base, part.iov_len);
    if (way_.send == Send::kSplicer) return splicer_.send(in_.get(), {&part, 1}, std::array{true});
    const ssize_t taken = vmsplice(pipe_[1].get(), &part, 1, 0);
    for (ssize_t left = taken; left > 0;) {
      left -= std::max<ssize_t>(splice(pipe_[0].get(), nullptr, in_.get(), nullptr, left, 0), 0);
      if (left > 0) await(in_, POLLOUT);
    }
    return taken;
  }

  const Way& way_;
  Fd in_;
  Fd out_;
  std::array<Fd, 2> pipe_;
  wire::Splicer splicer_;
};

uint32_t write_value(const Way& way, Bytes value, Stream& to) {
  Chunker chunker;
  for (; !value.empty(); value = value.subspan(way.piece)) {
    chunker.add(value.first(way.piece));
    to.send(value.first(way.piece));
  }
  return chunker.digest();
}

uint32_t receive_value(const Way& way, Receive how, Stream& from, MutableBytes room, Stream* next) {
  thread_local std::vector<std::byte> scratch(kValue);
  Chunker chunker;
  for (size_t at = 0, passed = 0; at < room.size();) {
    const bool in_place = how == Receive::kInPlace;
    const Bytes got =
        from.receive(in_place ? room.subspan(at) : std::span(scratch).first(room.size() - at));
    chunker.add(got, in_place ? nullptr : &room[at],
                how == Receive::kCached && next != nullptr ? Reuse::kSoon : Reuse::kLater);
    for (at += got.size(); next != nullptr && at - passed >= way.piece; passed += way.piece)
      next->send(room.subspan(passed, way.piece));
  }
  return chunker.digest();
}

// Takes `step` for each value on a new thread, and gives its milliseconds of CPU time for each GB.
std::future<double> timed(Stream* sends, std::function<void(size_t)> step) {
  return std::async(std::launch::async, [sends, step = std::move(step)] {
    for (size_t i = 0; i < kValues; ++i) step(i);
    if (sends != nullptr) sends->end();
    timespec used{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
    return static_cast<double>(used.tv_sec * 1'000'000'000 + used.tv_nsec) * 1e3 /
           (kValue * kValues);
  });
}

void run(const Way& way, const Values& at_head, const Values& at_tail) {
  const Values source(1);
  const Values buffers(kInBatch);
  Chunker whole;
  whole.add(source[0]);
  const auto check = [right = whole.digest()](uint32_t digest) { LH_CHECK(digest == right); };
  Stream put(way);
  Stream copy(way);
  Stream get(way);
  std::array roles{
      timed(&put, [&](size_t) { check(write_value(way, source[0], put)); }),
      timed(&copy,
            [&](size_t i) { check(receive_value(way, way.receive, put, at_head[i], &copy)); }),
      timed(nullptr,
            [&](size_t i) { check(receive_value(way, way.receive, copy, at_tail[i], nullptr)); }),
      std::future<double>(), std::future<double>()};
  roles[2].wait();
  roles[3] = timed(&get, [&](size_t i) { get.send(at_tail[i]); });
  roles[4] = timed(nullptr, [&](size_t i) {
    check(receive_value(way, Receive::kInPlace, get, buffers[i], nullptr));
    LH_CHECK(std::memcmp(buffers[i].data(), source[0].data(), kValue) == 0);
  });
  double total = 0;
  fmt::print("{:34}", way.name);
  for (size_t i = 0; i < roles.size(); ++i) {
    const double cost = roles[i].get() * (i < 3 ? 1 : kReadsPerPut);
    total += cost;
    fmt::print("{:8.0f}", cost);
  }
  fmt::print("{:8.0f}\n", total);
}

}  // namespace
}  // namespace leasehold::bench

int main() {
  using namespace leasehold;
  using namespace leasehold::bench;
  const Values at_head(kStored);
  const Values at_tail(kStored);
  fmt::print("{:34}  writer    head    tail   fetch  reader     all\n", "CPU ms for each GB put");
  for (const Way& way : std::initializer_list<Way>{
           {.name = "plain"},
           {.name = "the product's splicer", .send = Send::kSplicer},
           {.name = "sends copy", .send = Send::kCopy},
           {.name = "the head keeps it in cache", .receive = Receive::kCached},
           {.name = "nodes receive in place", .receive = Receive::kInPlace},
           {.name = "receives of 64 KiB", .step = 64 * kKiB},
           {.name = "receives of 1 MiB", .step = kMiB},
           {.name = "pieces of 256 KiB", .piece = 256 * kKiB},
           {.name = "receivers wake for 256 KiB", .low_water = 256 * kKiB}})
    run(way, at_head, at_tail);
}
