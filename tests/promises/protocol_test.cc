// The smallest client that docs/reference/protocol.md describes, with every field spelled out as
// that page has it and none of the project's codec. If this fails, the page or the protocol number
// must change.
#include <arpa/inet.h>
#include <fmt/core.h>
#include <sodium.h>

#include <nlohmann/json.hpp>

#include "base/host.h"
#include "support/fixture.h"
#include "support/raw.h"

namespace leasehold::support {
namespace {

template <typename... Numbers>
std::string pack(Numbers... numbers) {
  return (std::string(reinterpret_cast<const char*>(&numbers), sizeof numbers) + ...);
}

std::string str(const std::string& text) { return pack<uint32_t>(text.size()) + text; }

struct Fields {
  std::string bytes(size_t size) {
    if (size > rest.size()) throw std::runtime_error("the body is shorter than the page says");
    return std::exchange(rest, rest.substr(size)).substr(0, size);
  }
  uint64_t number(size_t bits) {
    uint64_t value = 0;
    bytes(bits / 8).copy(reinterpret_cast<char*>(&value), sizeof value);
    return value;
  }
  std::string text() { return bytes(number(32)); }
  std::string list(size_t item_size) { return bytes(number(32) * item_size); }

  std::string rest;
};

std::string chunk_checksums(const std::string& value) {
  std::string checksums;
  for (size_t at = 0; at < value.size(); at += 65536) {
    checksums += pack(crc32c(as_bytes(std::string_view(value).substr(at, 65536))));
  }
  return checksums;
}

class PageConnection {
 public:
  PageConnection(const std::string& address, uint8_t role, std::string secret)
      : socket_(address), secret_(std::move(secret)) {
    Fields challenge = receive(1);
    const std::string before = '\0' + challenge.rest;  // The medium is TCP.
    EXPECT_EQ(challenge.number(32), 7U);
    const std::string zeros(32, '\0');
    const std::string route = route_to(address);
    const auto hello_with = [&](const std::string& proof) {
      return pack(uint32_t{7}, role) + std::string(32, 'n') + proof + str("page") + str(route) +
             pack(uint8_t{0}, uint64_t{0}, uint64_t{0}, uint32_t{0});
    };
    const std::string hello = hello_with(hmac('\0' + before + hello_with(zeros)));
    Fields welcome = call(2, hello);
    const std::string proof = welcome.bytes(32);
    EXPECT_EQ(proof, hmac('\1' + before + hello + zeros + welcome.rest));
    welcome.number(64);
    incarnation = welcome.bytes(8);
  }

  // The node is on loopback, by IPv4.
  std::string route_to(const std::string& address) const {
    sockaddr_in own{};
    socklen_t length = sizeof own;
    getsockname(socket_.fd(), reinterpret_cast<sockaddr*>(&own), &length);
    std::array<char, INET_ADDRSTRLEN> ip{};
    inet_ntop(AF_INET, &own.sin_addr, ip.data(), ip.size());
    return fmt::format("{}:{} {} {} {}", ip.data(), ntohs(own.sin_port), address, boot_id(),
                       own_namespace("net"));
  }

  void send(uint8_t type, const std::string& body, const std::string& trailer = "") const {
    const auto size = static_cast<uint32_t>(body.size());
    socket_.send(pack(size, type, uint8_t{0}, uint16_t{0}, 7, 0) + body + trailer);
  }
  Fields call(uint8_t type, const std::string& body, const std::string& trailer = "") const {
    send(type, body, trailer);
    return receive(0);
  }
  Fields map_since(uint32_t epoch) const { return call(4, pack(epoch, uint16_t{0})); }
  std::string bytes(size_t size) const { return socket_.receive(size).value(); }

  std::string incarnation;

 private:
  Fields receive(uint8_t type) const {
    Fields header{bytes(16)};
    Fields body{bytes(header.number(32))};
    EXPECT_EQ(header.number(8), type);
    EXPECT_EQ(header.number(8), 0U) << body.rest;
    return body;
  }

  std::string hmac(const std::string& text) const {
    std::array<unsigned char, 32> key{};  // HMAC pads a short key with zeros.
    std::copy(secret_.begin(), secret_.end(), key.begin());
    std::array<unsigned char, 32> proof{};
    crypto_auth_hmacsha256(proof.data(), reinterpret_cast<const unsigned char*>(text.data()),
                           text.size(), key.data());
    return pack(proof);
  }

  Raw socket_;
  std::string secret_;
};

// Reads the map of a node on its own, as far as its partitions.
void skip_members(Fields& map) {
  map.bytes(8 + 4 + 8 + 1 + 8);
  EXPECT_EQ(map.number(32), 1U);
  map.bytes(8 + 8 + 8);
  map.text();
  map.text();
  EXPECT_EQ(map.number(64), kMemory);
  map.bytes(1 + 1 + 4 + 1 + 1 + 1 + 1);
}

// Reads the whole of such a map, and gives its partitions' term.
uint32_t term_in(Fields map) {
  skip_members(map);
  EXPECT_EQ(map.number(32), 1U);  // All are of one kind.
  const uint32_t term = map.number(32);
  map.list(2 + 1 + 4 + 1);
  map.list(0);
  map.bytes(1 + 1);
  // Keys are grouped, and no prefix, loss or expected member is listed. Each partition picks that
  // kind, and none is numbered.
  EXPECT_EQ(map.rest,
            pack(uint8_t{1}, 0, uint64_t{0}, 0, 4096) + std::string(2 * 4096, '\0') + pack(0));
  return term;
}

using ProtocolPage = TcpNodeTest;

TEST_F(ProtocolPage, AMapLeavesOutWhatTheClientHas) {
  start();
  const PageConnection control(node_->address(), 0, "");
  Fields changes = control.map_since(1);
  skip_members(changes);
  // Each of its other lists is empty.
  EXPECT_EQ(changes.rest, pack(0, uint8_t{1}, 0, uint64_t{0}, 0, 0, 0));
}

TEST_F(ProtocolPage, IsEnoughToPutLeaseFetchAndRelease) {
  start({"--secret-file", scratch_.write("secret", "open sesame, please\n")},
        {.secret = "open sesame, please"});
  const PageConnection control(node_->address(), 0, "open sesame, please");
  const uint32_t term = term_in(control.map_since(0));
  Fields pong = control.call(3, "");
  pong.number(64);
  const uint64_t floor = (uint64_t{term} << 44) + pong.number(64);

  const std::string value = test_value(1, 150'001);
  const std::string write =
      pack(term, uint64_t{99}, floor, uint64_t{0}) + str("key") +
      pack(uint64_t{value.size()}, false, 2, int64_t{0}, false, uint64_t{0}, 0, false, uint8_t{0}) +
      pack(uint16_t{0}, uint16_t{0}, false, 0) + pack(0, 0, uint8_t{0}, 0) + pack(uint8_t{0});
  const uint32_t digest = crc32c(as_bytes(chunk_checksums(value)));
  const uint64_t version = control.call(11, write, value + pack(digest)).number(64);
  EXPECT_TRUE(get("key") == value);
  ASSERT_TRUE(stat_becomes("leased_bytes", 0));

  Fields grant = control.call(
      5, str("key") + pack(0, false, uint64_t{0}, uint64_t{0}, uint64_t{0}, false, uint64_t{0}));
  const std::string token = grant.bytes(32);
  EXPECT_EQ(token.substr(0, 8), control.incarnation);
  EXPECT_EQ(grant.number(64), version);
  EXPECT_EQ(grant.number(64), value.size());
  EXPECT_EQ(Duration(grant.number(64)), 10min);
  const std::string stamp_extent = grant.bytes(8) + pack(uint64_t{4});
  const std::string stamp = grant.bytes(4);
  EXPECT_EQ(grant.bytes(8), pack(true, false, false, false, 1));  // One of its two reads is left.
  const std::string count_floor = grant.bytes(8);
  const std::string extents = grant.list(16) + stamp_extent;
  EXPECT_EQ(grant.list(4), chunk_checksums(value));

  const PageConnection fetch(node_->address(), 1, "open sesame, please");
  EXPECT_EQ(fetch.incarnation, control.incarnation);
  fetch.call(16, pack<uint32_t>(extents.size() / 16) + extents + pack(false));
  EXPECT_TRUE(fetch.bytes(value.size() + 4) == value + stamp);
  control.call(20, token + str("key") + pack(version, 1) + count_floor +
                       pack(uint64_t{0}, uint64_t{7}, true, false, uint8_t{0}, false, false));
  EXPECT_TRUE(stat_becomes("consumed", 1));
}

}  // namespace
}  // namespace leasehold::support
