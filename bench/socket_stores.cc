// Drivers for memcached and Valkey. A batch is one pipelined round trip to each server, and all
// servers are written to before any is waited for.
//
// The address lists shards, as in "A+B,C+D". A key's {tag}, or else the key, picks its shard. A put
// is done once all of the shard's servers have it, and a read asks one of them. Host N has the
// Nth server of that list.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/compile.h>

#include <numeric>

#include "base/key.h"
#include "base/units.h"
#include "bench/failure.h"
#include "bench/hosts.h"
#include "bench/link.h"
#include "bench/store.h"

namespace leasehold::bench {
namespace {

constexpr size_t kReplyRoom = 256;  // For the lines around one value, or for an error.

template <typename Format, typename... Args>
void add_line(Link& link, const Format& format, const Args&... args) {
  fmt::memory_buffer line;
  fmt::format_to(std::back_inserter(line), format, args...);
  link.add_text({line.data(), line.size()});
}

// Takes a value whose length is `digits`, and the CRLF after it.
Outcome take_value(Link& link, std::string_view digits, Bytes& value) {
  size_t size = 0;
  if (!absl::SimpleAtoi(std::string(digits), &size)) give_up("bad length '{}'", printable(digits));
  value = link.take(size + 2).first(size);
  return Outcome::kDone;
}

// The meta text protocol.
struct Memcached {
  static constexpr bool kReplicates = false;
  static void begin_put(Link& link, const std::string& key, size_t size) {
    add_line(link, FMT_COMPILE("ms {} {}\r\n"), key, size);
  }
  static Outcome put_outcome(std::string_view reply) {
    if (reply == "HD") return Outcome::kDone;
    if (reply.starts_with("SERVER_ERROR out of memory")) return Outcome::kFull;
    give_up("memcached: {}", printable(reply));
  }
  static void ask(Link& link, const ReadOp& op) {
    add_line(link, FMT_COMPILE("mg {} v\r\n"), op.key);
  }
  static void remove(Link& link, const std::string& key) {
    add_line(link, FMT_COMPILE("delete {} noreply\r\n"), key);
  }
  static Outcome take(Link& link, Bytes& value) {
    const std::string_view reply = link.take_line();
    if (reply == "EN") return Outcome::kMiss;
    if (!reply.starts_with("VA ")) give_up("memcached: {}", printable(reply));
    return take_value(link, reply.substr(3), value);
  }
};

// RESP2. A shard's first server is the primary, and the others are its replicas.
struct Valkey {
  static constexpr bool kReplicates = true;
  static void wait(Link& link, size_t replicas) {
    add_line(link, FMT_COMPILE("WAIT {} 0\r\n"), replicas);
  }
  static void take_wait(Link& link) {
    const std::string_view reply = link.take_line();
    if (!reply.starts_with(':') || reply == ":0") give_up("valkey: WAIT: {}", printable(reply));
  }
  static void begin_put(Link& link, const std::string& key, size_t size) {
    add_line(link, FMT_COMPILE("*3\r\n$3\r\nSET\r\n${}\r\n{}\r\n${}\r\n"), key.size(), key, size);
  }
  static Outcome put_outcome(std::string_view reply) {
    if (reply == "+OK") return Outcome::kDone;
    if (reply.starts_with("-OOM")) return Outcome::kFull;
    give_up("valkey: {}", printable(reply));
  }
  static void ask(Link& link, const ReadOp& op) {
    link.add_text(op.remove ? "*2\r\n$6\r\nGETDEL\r\n" : "*2\r\n$3\r\nGET\r\n");
    add_line(link, FMT_COMPILE("${}\r\n{}\r\n"), op.key.size(), op.key);
  }
  static Outcome take(Link& link, Bytes& value) {
    const std::string_view reply = link.take_line();
    if (reply == "$-1") return Outcome::kMiss;
    if (!reply.starts_with('$')) give_up("valkey: {}", printable(reply));
    return take_value(link, reply.substr(1), value);
  }
};

template <typename Protocol>
class SocketStore final : public Store {
 public:
  explicit SocketStore(const Settings& settings) : host_(host_of(settings)) {
    std::map<std::string, size_t> known;
    for (const auto shard : absl::StrSplit(
             settings.text("address"), absl::ByAnyChar(keeps_one_copy(settings) ? ",+" : ","))) {
      shards_.emplace_back();
      for (const auto address : absl::StrSplit(shard, '+')) {
        const auto [server, is_new] = known.try_emplace(std::string(address), links_.size());
        if (is_new) links_.emplace_back(server->first);
        shards_.back().push_back(server->second);
      }
      if (shards_.back().size() != copies()) give_up("address: shards differ in their copies");
    }
    room_.resize(links_.size());
    buffers_.resize(copies());
    // A reader keeps to one copy, so that its batch goes to fewer servers. Replicas cannot delete.
    const bool deletes = settings.entries().contains("delete") && settings.flag("delete");
    first_copy_ = Protocol::kReplicates && deletes ? 0 : host_.value_or(getpid()) % copies();
    tags_.resize(shards_.size());
    for (size_t number = 0, found = 0; found < tags_.size(); ++number) {
      const std::string tag = fmt::format("{{{}}}", number);
      std::string& kept = tags_[&shard_of(tag) - shards_.data()];
      if (!kept.empty()) continue;
      kept = tag;
      ++found;
    }
  }

  // A client with no host takes the shards in turn.
  void put_under(const std::string& prefix, std::span<PutOp> ops) override {
    const std::string& tag = tags_[(host_ ? *host_ / copies() : turn_++) % tags_.size()];
    for (PutOp& op : ops) {
      if (group_of(op.key).empty()) op.key.insert(prefix.size(), tag);  // Unless it is a retry.
    }
    put(ops);
  }

  void put(std::span<PutOp> ops) override {
    for (const PutOp& op : ops) {
      for (const size_t server : written(op.key)) {
        Link& link = links_[server];
        Protocol::begin_put(link, op.key, op.header.size() + op.body.size());
        link.add_bytes(op.header);
        link.add_bytes(op.body);
        link.add_text("\r\n");
        room_[server] += kReplyRoom;
      }
    }
    waiting_.clear();
    if constexpr (Protocol::kReplicates) {
      for (size_t server = 0; server < links_.size() && copies() > 1; ++server) {
        if (room_[server] == 0) continue;
        Protocol::wait(*waiting_.emplace_back(&links_[server]), copies() - 1);
        room_[server] += kReplyRoom;
      }
    }
    send(buffers_[0]);
    for (PutOp& op : ops) {
      op.outcome = Outcome::kDone;
      for (const size_t server : written(op.key)) {
        const Outcome outcome = Protocol::put_outcome(links_[server].take_line());
        if (outcome != Outcome::kDone) op.outcome = outcome;
      }
    }
    if constexpr (Protocol::kReplicates) {
      for (Link* link : waiting_) Protocol::take_wait(*link);
    }
  }

  // Servers that do not replicate evict apart, so another copy may have what the first has lost.
  void read(std::span<ReadOp> ops) override {
    missing_.clear();
    for (ReadOp& op : ops) missing_.push_back(&op);
    const size_t tries = Protocol::kReplicates ? 1 : copies();
    for (size_t n = 0; n < tries && !missing_.empty(); ++n) {
      read_missing((first_copy_ + n) % copies(), buffers_[n]);
    }
  }

 private:
  using Shard = std::vector<size_t>;  // Its servers' places in links_.

  size_t copies() const { return shards_[0].size(); }

  const Shard& shard_of(const std::string& key) const {
    if (shards_.size() == 1) return shards_[0];
    const std::string_view group = group_of(key);
    return shards_[hash_bytes(group.empty() ? key : group) % shards_.size()];
  }

  // The servers that the client itself writes to.
  std::span<const size_t> written(const std::string& key) const {
    return std::span(shard_of(key)).first(Protocol::kReplicates ? 1 : copies());
  }

  void read_missing(size_t copy, std::vector<std::byte>& buffer) {
    for (const ReadOp* op : missing_) {
      const Shard& shard = shard_of(op->key);
      Protocol::ask(links_[shard[copy]], *op);
      room_[shard[copy]] += op->size + kReplyRoom;
      if constexpr (!Protocol::kReplicates) {
        for (size_t n = 0; op->remove && n < copies(); ++n)
          Protocol::remove(links_[shard[n]], op->key);
      }
    }
    send(buffer);
    for (ReadOp* op : missing_)
      op->outcome = Protocol::take(links_[shard_of(op->key)[copy]], op->value);
    std::erase_if(missing_, [](const ReadOp* op) { return op->outcome != Outcome::kMiss; });
  }

  // All replies go to one buffer, which stays warmer than one for each server would.
  void send(std::vector<std::byte>& buffer) {
    std::byte* next = with_room(buffer, std::accumulate(room_.begin(), room_.end(), size_t{0}));
    for (size_t server = 0; server < links_.size(); ++server) {
      if (room_[server] == 0) continue;
      links_[server].expect(MutableBytes(next, room_[server]));
      next += std::exchange(room_[server], 0);
    }
    Link::flush_all(links_);
  }

  std::vector<Link> links_;
  std::vector<Shard> shards_;
  std::vector<std::string> tags_;  // One that picks each shard.
  std::optional<size_t> host_;
  size_t turn_ = getpid();
  size_t first_copy_ = 0;
  std::vector<size_t> room_;                     // For each server's replies to what is queued.
  std::vector<std::vector<std::byte>> buffers_;  // One for each try at a read.
  std::vector<Link*> waiting_;
  std::vector<ReadOp*> missing_;
};

}  // namespace

std::unique_ptr<Store> open_memcached(const Settings& settings) {
  return std::make_unique<SocketStore<Memcached>>(settings);
}

std::unique_ptr<Store> open_valkey(const Settings& settings) {
  return std::make_unique<SocketStore<Valkey>>(settings);
}

}  // namespace leasehold::bench
