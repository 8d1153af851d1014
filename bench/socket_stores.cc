// Drivers for memcached and Valkey. A batch is one pipelined round trip to each server, and all
// servers are written to before any is waited for. Several addresses share the keys by hash.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/compile.h>

#include "base/key.h"
#include "base/units.h"
#include "bench/failure.h"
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
    if (op.remove) add_line(link, FMT_COMPILE("delete {} noreply\r\n"), op.key);
  }
  static Outcome take(Link& link, Bytes& value) {
    const std::string_view reply = link.take_line();
    if (reply == "EN") return Outcome::kMiss;
    if (!reply.starts_with("VA ")) give_up("memcached: {}", printable(reply));
    return take_value(link, reply.substr(3), value);
  }
};

// RESP2.
struct Valkey {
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
  explicit SocketStore(const Settings& settings) {
    const std::vector<std::string> addresses = absl::StrSplit(settings.text("address"), ',');
    for (const std::string& address : addresses) links_.emplace_back(address);
  }

  void put(std::span<PutOp> ops) override {
    for (const PutOp& op : ops) {
      Link& link = links_[server_of(op.key)];
      Protocol::begin_put(link, op.key, op.header.size() + op.body.size());
      link.add_bytes(op.header);
      link.add_bytes(op.body);
      link.add_text("\r\n");
    }
    for (Link& link : links_) {
      link.expect(ops.size() * kReplyRoom);
      link.flush();
    }
    for (PutOp& op : ops) op.outcome = Protocol::put_outcome(links_[server_of(op.key)].take_line());
  }

  void read(std::span<ReadOp> ops) override {
    room_.assign(links_.size(), 0);
    for (const ReadOp& op : ops) {
      const size_t server = server_of(op.key);
      Protocol::ask(links_[server], op);
      room_[server] += op.size + kReplyRoom;
    }
    for (size_t server = 0; server < links_.size(); ++server) {
      links_[server].expect(room_[server]);
      links_[server].flush();
    }
    for (ReadOp& op : ops) op.outcome = Protocol::take(links_[server_of(op.key)], op.value);
  }

 private:
  size_t server_of(const std::string& key) const {
    return links_.size() == 1 ? 0 : hash_key(key) % links_.size();
  }

  std::vector<Link> links_;
  std::vector<size_t> room_;
};

}  // namespace

std::unique_ptr<Store> open_memcached(const Settings& settings) {
  return std::make_unique<SocketStore<Memcached>>(settings);
}

std::unique_ptr<Store> open_valkey(const Settings& settings) {
  return std::make_unique<SocketStore<Valkey>>(settings);
}

}  // namespace leasehold::bench
