#include "support/raw.h"

#include "support/fixture.h"

namespace leasehold::support {
namespace {

Time deadline() { return boot_time() + kPatience; }

}  // namespace

std::string Reply::message() const {
  wire::Outcome outcome;
  EXPECT_TRUE(wire::decode(body, outcome));
  return outcome.message;
}

std::string Reply::json() const {
  wire::Json json;
  EXPECT_TRUE(wire::decode(body, json));
  return json.text;
}

Raw::Raw(const std::string& address)
    : dialed_{.socket = must(wire::connect_tcp(address, deadline()))} {}

Raw::Raw(const std::string& address, wire::Role role, const std::string& secret)
    : dialed_(must(wire::greet(wire::connect_tcp(address, deadline()), role, {secret, "raw"},
                               deadline()))) {}

bool Raw::send(std::string_view bytes, Duration patience) const {
  return wire::send_all(dialed_.socket, bytes, boot_time() + patience).ok();
}

std::optional<std::string> Raw::receive(size_t size) const {
  std::string bytes(size, '\0');
  std::vector<Fd> files;
  const Time end = deadline();
  if (wire::receive_all(dialed_.socket, std::as_writable_bytes(std::span(bytes)), end, files)
          .ok()) {
    return bytes;
  }
  if (boot_time() >= end) throw std::runtime_error("the node neither answered nor hung up");
  return std::nullopt;
}

std::optional<Reply> Raw::reply() const {
  Reply reply;
  if (!wire::decode(receive(sizeof reply.header).value_or(""), reply.header)) return std::nullopt;
  reply.body = receive(reply.header.size).value();
  return reply;
}

Reply Raw::insist_on(const std::string& frame) const {
  Reply last;
  eventually([&] {
    send(frame);
    last = reply().value();
    return last.header.status != wire::Status::kBusy &&
           last.header.status != wire::Status::kWrongNode;
  });
  return last;
}

wire::Grant Raw::lookup(std::string_view key) const {
  const Reply reply = insist(wire::Lookup{.key = key});
  wire::Grant grant;
  EXPECT_TRUE(reply.header.status == wire::Status::kOk && wire::decode(reply.body, grant))
      << key << " got status " << static_cast<int>(reply.header.status);
  grant.value = {};
  return grant;
}

void Raw::consume(std::string_view key) const {
  const wire::Grant grant = lookup(key);
  std::string bytes;
  grant.counted
      ? wire::append_request(bytes, 0,
                             wire::Count{grant.token, key, grant.version, grant.reads_left,
                                         grant.floor, 0, hash_bytes(wire::encode(grant.token))})
      : wire::append_request(bytes, 0, wire::Release{grant.token});
  send(bytes);
}

std::string Raw::fetch(const wire::Grant& grant) const {
  const wire::Fetch request{{grant.extents.begin(), grant.extents.end()}};
  EXPECT_EQ(call(request).header.status, wire::Status::kOk);
  uint64_t total = 0;
  for (const Extent& extent : grant.extents) total += extent.length;
  return receive(total).value().substr(0, grant.size);
}

std::string Raw::payload(std::string_view value) {
  return std::string(value) + wire::encode(digest_of_text(value));
}

}  // namespace leasehold::support
