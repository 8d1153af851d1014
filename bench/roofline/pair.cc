// What a head and its tail compute for the relay's objects, with no sockets, threads or clients.
// It prints each step's time in the median batch, and under callgrind each step is one function.
//
//   roofline_pair [OBJECTS [LARGEST_VALUE [READS]]]
//   valgrind --tool=callgrind --instr-atstart=no roofline_pair 6400 1000
#include <fmt/core.h>

#include <sys/mman.h>

#include <deque>
#include <map>
#include <random>

#if __has_include(<valgrind/callgrind.h>)
#include <valgrind/callgrind.h>
#else
#define CALLGRIND_START_INSTRUMENTATION
#define CALLGRIND_STOP_INSTRUMENTATION
#endif

#include "base/partition_tag.h"
#include "cluster/test_connection.h"
#include "node/huge_heap.h"
#include "queue/service.h"

namespace leasehold::cluster {
namespace {

constexpr size_t kBatch = 64;
constexpr size_t kInAPartition = 16;
constexpr size_t kObjectsInANode = 20'000;
constexpr size_t kBatchesBeforeReading = 12;

struct Node final : Links {
  Node(uint16_t number, uint64_t bytes)
      : memory(segment::Geometry::for_memory(bytes, 0)),
        store(*store::Store::open(memory, boot_clock(), options_for(queues))),
        engine(*store, boot_clock(), {{.id = number, .incarnation = number}}) {
    queues.attach(engine);
    madvise(memory.base() + memory.geometry().arena_offset(), bytes, MADV_HUGEPAGE);
  }

  static store::Options options_for(queue::Service& service) {
    store::Options options;
    service.observe(options);
    return options;
  }
  void send(const std::shared_ptr<Peer>& to, Traffic /*traffic*/, std::string_view frame,
            std::span<const Bytes> value, std::string_view trailer) override {
    if (!peer) peer = to;
    out.text().append(frame);
    for (const Bytes part : value) values.emplace_back(out.text().size(), part);
    out.text().append(trailer);
  }
  // The kernel's work.
  std::string sent() {
    std::string all;
    size_t from = 0;
    for (const auto& [after, part] : values) {
      all.append(out.text(), from, after - from).append(as_text(part));
      from = after;
    }
    all.append(out.text(), from);
    out.text().clear();
    values.clear();
    return all;
  }
  Context context() { return {store::Guard(*store), evictor, *this}; }

  queue::Service queues{boot_clock()};
  segment::PrivateMemory memory;
  std::unique_ptr<store::Store> store;
  Engine engine;
  store::Evictor evictor;
  std::shared_ptr<Peer> peer;
  wire::OutQueue out;
  std::vector<std::pair<size_t, Bytes>> values;
};

using Connection = TestConnection<Node>;

class Pair {
 public:
  Pair(size_t largest, uint32_t reads) : bytes_(largest, 'v'), reads_(reads) {
    const auto map = map_of_a_pair(1, 2);
    for (Node* node : {&head_, &tail_}) {
      node->engine.adopt(map);
      node->engine.serve_until(kNever);
    }
  }

  void relay_a_batch() {
    const std::string puts = next_batch();
    timed("the head takes a put", [&] { head_takes_puts(puts); });
    const std::string copies = head_.sent();
    timed("the tail takes it", [&] { tail_takes_puts(copies); });
    timed("the head answers it", [&] { head_answers_puts(); });
    LH_CHECK(writer_->replies() == std::vector(kBatch, Status::kOk));
    while (unread_.size() > kBatchesBeforeReading * kBatch) {
      std::swap(unread_.front(), unread_[random_() % (unread_.size() / 2)]);
      read(unread_.front());
      unread_.pop_front();
    }
    const std::string hints = tail_.sent();
    timed("the other copy takes hints", [&] { other_takes_hints(hints); });
  }

  using Times = std::map<std::string_view, Duration>;
  Times take_times() { return std::exchange(times_, {}); }

 private:
  void timed(std::string_view step, const auto& work) {
    const auto before = std::chrono::steady_clock::now();
    work();
    const Duration taken = std::chrono::steady_clock::now() - before;
    times_[step] += taken;
  }

  std::string next_batch() {
    std::string requests;
    for (size_t i = 0; i < kBatch; ++i) {
      if (i % kInAPartition == 0) partition_ = random_() % (kPartitions / 30) * 29;
      std::string& key = unread_.emplace_back(
          fmt::format("job/rollouts/{:010}{:012}......", random_() % 8 * 123456789, ++ids_));
      tag_for_partition(key, key.size() - kPartitionTagSize, partition_, Hashing::kByGroup);
      const std::string_view value(bytes_.data(), 1 + random_() % bytes_.size());
      wire::append_request(requests, ids_,
                           wire::Put{.term = 1,
                                     .id = ids_,
                                     .floor = first_version(1),
                                     .key = key,
                                     .size = value.size(),
                                     .retention = {.reads = reads_},
                                     .deadline = UINT64_MAX,
                                     .tentative = true});
      Chunker chunker;
      chunker.add(as_bytes(value));
      wire::Encoder{requests.append(value)}(chunker.digest());
    }
    return requests;
  }

  void read(const std::string& key) {
    Connection& reader = reads_ > 0 ? *at_head_ : *at_tail_;
    for (uint32_t i = 0; i < std::max(reads_, 1U); ++i) {
      std::string request;
      wire::append_request(request, 1, wire::Lookup{.key = key, .deadline = UINT64_MAX});
      timed("a lookup", [&] { looks_up(reader, request); });
      wire::Grant grant;
      reader.for_each_reply(
          [&](const wire::Frame& frame) { LH_CHECK(wire::decode(frame.body, grant)); });
      request.clear();
      if (reads_ > 0) {
        count(key, grant);
        continue;
      }
      wire::append_request(request, 0, wire::Release{grant.token});
      timed("a release", [&] { releases(reader, request); });
    }
  }

  void count(std::string_view key, const wire::Grant& grant) {
    std::string request;
    wire::append_request(
        request, 1,
        wire::Count{grant.token, key, grant.version, grant.reads_left, grant.floor, 0, ++ids_});
    timed("the head takes a count", [&] { head_takes_count(request); });
    const std::string copy = head_.sent();
    timed("the tail takes the count", [&] { tail_takes_count(copy); });
    timed("the head answers the count", [&] { head_answers_count(); });
    LH_CHECK(at_head_->replies() == std::vector{Status::kOk});
  }

  void hear() {
    Context context = head_.context();
    link_->for_each_reply([&](const wire::Frame& frame) {
      LH_CHECK(head_.engine.on_peer_reply(context, *head_.peer, frame.header, frame.body));
    });
  }
  // NOLINTBEGIN(clang-diagnostic-unknown-attributes)
  [[gnu::noipa]] void head_takes_puts(std::string_view bytes) { writer_->feed(bytes); }
  [[gnu::noipa]] void tail_takes_puts(std::string_view bytes) { link_->feed(bytes); }
  [[gnu::noipa]] void head_answers_puts() { hear(); }
  [[gnu::noipa]] static void looks_up(Connection& at, std::string_view bytes) { at.feed(bytes); }
  [[gnu::noipa]] static void releases(Connection& at, std::string_view bytes) { at.feed(bytes); }
  [[gnu::noipa]] void other_takes_hints(std::string_view bytes) { back_->feed(bytes); }
  [[gnu::noipa]] void head_takes_count(std::string_view bytes) { at_head_->feed(bytes); }
  [[gnu::noipa]] void tail_takes_count(std::string_view bytes) { link_->feed(bytes); }
  [[gnu::noipa]] void head_answers_count() { hear(); }
  // NOLINTEND(clang-diagnostic-unknown-attributes)

  std::string bytes_;
  uint32_t reads_;
  uint64_t memory_ = round_up(kObjectsInANode * bytes_.size() / 2, kMiB);
  Node head_{0, memory_};
  Node tail_{1, memory_};
  std::shared_ptr<Connection> writer_ = Connection::to(head_, wire::Role::kControl);
  std::shared_ptr<Connection> at_head_ = Connection::to(head_, wire::Role::kControl);
  std::shared_ptr<Connection> at_tail_ = Connection::to(tail_, wire::Role::kControl);
  std::shared_ptr<Connection> link_ = Connection::to(tail_, wire::Role::kPeer);
  std::shared_ptr<Connection> back_ = Connection::to(head_, wire::Role::kPeer);
  Times times_;
  std::mt19937_64 random_;
  std::deque<std::string> unread_;
  PartitionId partition_ = 0;
  uint32_t ids_ = 0;
};

}  // namespace
}  // namespace leasehold::cluster

int main(int count, char** arguments) {
  using namespace leasehold::cluster;
  const auto argument = [&](int i, size_t usual) {
    return i < count ? std::stoull(arguments[i]) : usual;
  };
  const size_t batches = argument(1, 100'000) / kBatch;
  leasehold::node::prepare_huge_heap();
  const auto pair = std::make_unique<Pair>(argument(2, 54'000), argument(3, 0));
  for (size_t i = 0; i < 3 * kObjectsInANode / kBatch; ++i) pair->relay_a_batch();
  pair->take_times();
  std::map<std::string_view, std::vector<int64_t>> times;
  CALLGRIND_START_INSTRUMENTATION;
  for (size_t i = 0; i < batches; ++i) {
    pair->relay_a_batch();
    for (const auto& [step, time] : pair->take_times()) times[step].push_back(time.count());
  }
  CALLGRIND_STOP_INSTRUMENTATION;
  for (auto& [step, each] : times) {
    std::ranges::sort(each);
    fmt::print("{:>6} ns  {}\n", each[each.size() / 2] / kBatch, step);
  }
}
