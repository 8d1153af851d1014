#include "bench/queue_stores.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <deque>

#include "base/clock.h"
#include "base/units.h"
#include "bench/failure.h"
#include "bench/link.h"
#include "bench/tally.h"

namespace leasehold::bench {
namespace {

class LeaseholdQueue final : public QueueStore {
 public:
  explicit LeaseholdQueue(const Settings& settings)
      : queue_(must(open_client(settings).queue(settings.text("queue")))) {}

  void put(std::span<PutOp> ops) override {
    const uint64_t now = wall_microseconds();
    items_.clear();
    for (const PutOp& op : ops) items_.push_back({op.body, now, op.header});
    const auto results = queue_.put_many(items_, {.wait = ops[0].options.wait});
    for (size_t i = 0; i < ops.size(); ++i) {
      ops[i].outcome = results[i].ok()                          ? Outcome::kDone
                       : results[i].error().code == Errc::kFull ? Outcome::kFull
                                                                : Outcome::kFailed;
    }
  }

  std::span<Taken> take(size_t count, Duration wait) override {
    size_t rounds = 0;
    const auto buffers = [&](std::span<TakenItem> items) {
      if (rounds == buffers_.size()) buffers_.emplace_back();
      uint64_t total = 0;
      for (const TakenItem& item : items) total += item.size;
      std::byte* next = with_room(buffers_[rounds++], total);
      for (TakenItem& item : items) item.data = std::exchange(next, next + item.size);
    };
    batch_ = must(queue_.take(count, {.wait = wait, .buffers = buffers}));
    taken_.clear();
    for (const TakenItem& item : batch_->items())
      taken_.push_back({item.value(), item.redelivered ? std::nullopt : item.step});
    return taken_;
  }

  void finish() override {
    finished_.clear();
    for (size_t i = 0; i < taken_.size(); ++i) {
      if (!taken_[i].abandon) finished_.push_back(i);
    }
    const std::vector<Result<bool>> results = batch_->done(finished_);
    for (size_t i = 0; i < results.size(); ++i) {
      taken_[finished_[i]].outcome = !results[i].ok() ? Outcome::kFailed
                                     : *results[i]    ? Outcome::kDone
                                                      : Outcome::kMiss;
    }
    batch_->abandon();
  }

  uint64_t clear() override {
    const QueueStats stats = must(queue_.stats());
    must(queue_.clear());
    return stats.ready + stats.taken + stats.set_aside + stats.standbys;
  }

 private:
  Queue queue_;
  std::vector<QueueItem> items_;
  std::optional<Batch> batch_;
  std::deque<std::vector<std::byte>> buffers_;
  std::vector<Taken> taken_;
  std::vector<size_t> finished_;
};

// One list on each shard. A batch is one RPUSH to one shard, and a WAIT for its replicas. A take is
// one BLMPOP, with no acknowledgement, so this promises less: a taker's crash loses its items.
class ValkeyLists final : public QueueStore {
 public:
  ValkeyLists(const Settings& settings, size_t taker)
      : list_(settings.text("queue")), largest_(settings.count("max_size")), next_(getpid()) {
    for (const auto shard : absl::StrSplit(settings.text("address"), ',')) {
      const std::vector<std::string> servers = absl::StrSplit(shard, '+');
      links_.emplace_back(servers[0]);
      replicas_ = servers.size() - 1;
    }
    if (settings.count("readers") < links_.size()) give_up("valkey needs a reader for each shard");
    own_ = taker % links_.size();
  }

  void put(std::span<PutOp> ops) override {
    Link& link = links_[next_++ % links_.size()];
    const uint64_t now = wall_microseconds();
    link.add_text(
        fmt::format("*{}\r\n$5\r\nRPUSH\r\n${}\r\n{}\r\n", ops.size() + 2, list_.size(), list_));
    for (const PutOp& op : ops) {
      link.add_text(fmt::format("${}\r\n", sizeof now + op.header.size() + op.body.size()));
      link.add_text(as_text(std::as_bytes(std::span(&now, 1))));
      link.add_bytes(op.header);
      link.add_bytes(op.body);
      link.add_text("\r\n");
    }
    send(link, fmt::format("WAIT {} 0\r\n", replicas_), kLineRoom);
    const std::string_view pushed = link.take_line();
    const bool full = pushed.starts_with("-OOM");
    if (!full) number_in(pushed);
    if (std::cmp_less(number_in(link.take_line()), replicas_))
      give_up("valkey: no replica has the items");
    for (PutOp& op : ops) op.outcome = full ? Outcome::kFull : Outcome::kDone;
  }

  std::span<Taken> take(size_t count, Duration wait) override {
    Link& link = links_[own_];
    send(link, fmt::format("BLMPOP {} 1 {} LEFT COUNT {}\r\n", seconds(wait), list_, count),
         std::min(count * (largest_ + kLineRoom), 64 * kMiB));
    taken_.clear();
    if (number_in(link.take_line()) < 0) return taken_;
    take_string(link);
    for (int64_t left = number_in(link.take_line()); left > 0; --left) {
      const Bytes value = take_string(link);
      uint64_t put_at = 0;
      std::memcpy(&put_at, value.data(), sizeof put_at);
      taken_.push_back({value.subspan(sizeof put_at), put_at});
    }
    return taken_;
  }

  void finish() override {
    for (Taken& item : taken_) item.abandon = false;
  }

  uint64_t clear() override {
    uint64_t items = 0;
    for (Link& link : links_) {
      send(link, fmt::format("LLEN {0}\r\nDEL {0}\r\n", list_), kLineRoom);
      items += number_in(link.take_line());
      link.take_line();
    }
    return items;
  }

 private:
  static constexpr size_t kLineRoom = 1024;

  static void send(Link& link, std::string_view command, size_t room) {
    link.add_text(command);
    link.expect(room);
    link.flush();
  }
  static int64_t number_in(std::string_view line) {
    int64_t number = 0;
    if (line.empty() || line[0] == '-' || !absl::SimpleAtoi(std::string(line.substr(1)), &number))
      give_up("valkey: {}", printable(line));
    return number;
  }
  static Bytes take_string(Link& link) {
    const size_t size = number_in(link.take_line());
    return link.take(size + 2).first(size);
  }

  std::string list_;
  uint64_t largest_;
  std::vector<Link> links_;
  size_t replicas_ = 0;
  size_t own_ = 0;
  size_t next_;
  std::vector<Taken> taken_;
};

}  // namespace

uint64_t wall_microseconds() { return std::chrono::system_clock::now().time_since_epoch() / 1us; }

std::unique_ptr<QueueStore> open_queue(const Settings& settings, size_t taker) {
  if (settings.text("store") == "valkey") return std::make_unique<ValkeyLists>(settings, taker);
  return std::make_unique<LeaseholdQueue>(settings);
}

}  // namespace leasehold::bench
