// Bad input gets a clear error, a client can make the node hold only so much, and through all of it
// the node's other clients carry on.
#include <list>

#include "support/fixture.h"
#include "support/raw.h"
#include "wire/peer_messages.h"

namespace leasehold::support {
namespace {

using wire::Role;
using wire::Status;

using BadCalls = NodeTest;
ON_BOTH_TRANSPORTS(BadCalls);

TEST_P(BadCalls, GetAClearErrorAtOnceAndChangeNothing) {
  start();
  put("key", "value");
  const auto expect_invalid = [](const auto& result, const char* part) {
    EXPECT_EQ(error_code(result), Errc::kInvalidArgument) << part;
    EXPECT_CONTAINS(error_text(result), part);
  };
  const std::string too_long(kMaxKeySize + 1, 'k');
  expect_invalid(client_->put(too_long, {}), "1024");
  expect_invalid(client_->get(too_long), "1024");
  expect_invalid(client_->remove(too_long), "1024");
  expect_invalid(client_->contains(""), "key");
  expect_invalid(client_->put("key", {}, {{.ttl = -1s}}), "ttl");
  std::array<std::byte, 4> buffer{};
  expect_invalid(client_->get_into("key", buffer, 6), "offset");
  expect_invalid(lease("key").read_into(buffer, UINT64_MAX), "offset");
  for (const Duration wait : {0h, 1h}) {
    expect_invalid(client_->put("key", as_bytes(test_value(1, kMemory + 1)), {.wait = wait}),
                   "4 MiB");
  }
  EXPECT_EQ(get("key"), "value");
}

TEST_P(BadCalls, TheLongestTimesWorkAndLongerOnesAreRefused) {
  constexpr Duration kLongest = wire::kMaxDuration;
  start({}, {.timeout = kLongest});
  put("key", "value", {.retention = {.ttl = kLongest}, .wait = kLongest});
  EXPECT_EQ(must(client_->get("key", kLongest)), "value");
  EXPECT_EQ(error_code(client_->get("key", Duration::max())), Errc::kInvalidArgument);
  EXPECT_EQ(error_code(client_->put("key", {}, {{.ttl = Duration::max()}})),
            Errc::kInvalidArgument);
  EXPECT_EQ(error_code(client_->put("key", {}, {.wait = Duration::max()})), Errc::kInvalidArgument);
}

class BadFrames : public TcpNodeTest {
 protected:
  void SetUp() override {
    start({"--stall-timeout", "1s"});
    put("bystander", value_, {{.keep = true}});
  }
  void TearDown() override {
    EXPECT_TRUE(get("bystander") == value_);
    EXPECT_TRUE(fits(kMost, kPatience));
  }
  Raw open(Role role = Role::kControl) const { return {node_->address(), role}; }

  static void expect_refusal(const Raw& raw, const std::string& bytes) {
    raw.send(bytes);
    const Reply reply = raw.reply().value();
    EXPECT_EQ(reply.header.status, Status::kInvalid);
    EXPECT_NE(reply.message(), "");
  }

  std::string value_ = test_value(1, 60'000);
};

TEST_F(BadFrames, OfEveryTypeAreRefused) {
  for (const Role role : {Role::kControl, Role::kFetch}) {
    for (int type = 0; type <= 32; ++type) {
      SCOPED_TRACE(type);
      const wire::Header header{.size = 3, .type = static_cast<wire::Type>(type)};
      expect_refusal(open(role), wire::encode(header) + "\xff\xff\xff");
    }
    expect_refusal(open(role), wire::encode(wire::Header{UINT32_MAX, wire::Type::kLookup}));
  }
  EXPECT_GT(stat("protocol_errors"), 0U);
}

TEST_F(BadFrames, AnotherProtocolIsHungUpOn) {
  const Raw raw(node_->address());
  raw.reply();
  expect_refusal(raw, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n");
  EXPECT_FALSE(raw.reply());
}

TEST_F(BadFrames, HalfAFrameIsHungUpOn) {
  const Raw raw = open();
  raw.send("half");
  EXPECT_FALSE(raw.reply());
}

TEST_F(BadFrames, TheNodeChecksWhatTheClientLibraryWouldHave) {
  const std::string too_long(kMaxKeySize + 1, 'k');
  expect_refusal(open(), Raw::frame(wire::Lookup{.key = too_long}));
  expect_refusal(open(), Raw::frame(wire::Watch{.key = too_long}));
  EXPECT_EQ(open().call(wire::List{.partition = kAllPartitions}).header.status, Status::kInvalid);
  expect_refusal(open(), Raw::frame(wire::Reserve{.id = 1, .size = UINT64_MAX}));
  expect_refusal(open(), Raw::frame(wire::CopyValue{{.key = "bystander"}}) + Raw::payload(""));
  expect_refusal(open(), Raw::frame(wire::Notice{wire::Notice::What::kReadsLeft, "bystander"}));
  for (const wire::Put& write :
       {wire::Put{.key = too_long}, {.key = ""}, {.key = "bystander", .retention = {.ttl = -1s}}}) {
    expect_refusal(open(), Raw::frame(write) + Raw::payload(""));
  }
}

TEST_F(BadFrames, AValueThatWasDamagedOnTheWayIsNotStored) {
  std::string payload = Raw::payload("other");
  payload[0] ^= 1;
  EXPECT_NE(open().call(wire::Put{.key = "bystander", .size = 5}, payload).header.status,
            Status::kOk);
}

TEST_F(BadFrames, AFetchOutOfRangeIsRefusedAndItsConnectionCarriesOn) {
  const wire::Grant grant = open().lookup("bystander");
  const uint64_t start = grant.extents.at(0).offset;
  const Raw fetcher = open(Role::kFetch);
  for (const Extent& range : {Extent{0, 64},
                              {start, kMemory + 1},
                              {start, UINT64_MAX},
                              {UINT64_MAX, 2},
                              {grant.stamp_offset, 64},
                              {grant.stamp_offset + 4, 4},
                              {grant.stamp_offset + 32 * kKiB, 4}}) {
    EXPECT_CONTAINS(fetcher.call(wire::Fetch{{grant.extents[0], range}}).message(), "out of range");
  }
  EXPECT_TRUE(fetcher.fetch(grant) == value_);
}

class Bounds : public BadFrames {
 protected:
  // Sends requests and reads no reply, until the node stops taking them or 256 MiB have gone.
  void expect_bounded(const Raw& raw, const std::function<std::string(uint64_t)>& request) {
    const uint64_t before = node_->heap_bytes();
    uint64_t number = 0;
    bool taken = true;
    for (int mebibytes = 0; taken && mebibytes < 256; ++mebibytes) {
      std::string batch;
      while (batch.size() < kMiB) batch += request(++number);
      taken = raw.send(batch, 500ms);
    }
    EXPECT_FALSE(taken);
    EXPECT_TRUE(get("bystander") == value_);
    if (!kSanitized) {
      EXPECT_LT(node_->heap_bytes(), before + 32 * kMiB);
    }
  }
};

TEST_F(Bounds, UnreadReplies) {
  expect_bounded(open(), [](uint64_t) {
    return Raw::frame(wire::Lookup{.key = "bystander", .inline_limit = UINT32_MAX});
  });
  expect_bounded(open(), [](uint64_t) { return Raw::frame(wire::MapRequest{}); });
  const Extent extent = open().lookup("bystander").extents.at(0);
  expect_bounded(open(Role::kFetch), [&](uint64_t) { return Raw::frame(wire::Fetch{{extent}}); });
}

TEST_F(Bounds, Waiters) {
  expect_bounded(open(), [](uint64_t i) {
    return Raw::frame(wire::Watch{.key = numbered(std::string(100, 'k'), i), .wait = 2s});
  });
  expect_bounded(open(), [](uint64_t i) {
    return Raw::frame(wire::Reserve{.id = i, .size = kMost, .wait = 1h});
  });
  EXPECT_TRUE(stat_becomes("key_waiters", 0) && stat_becomes("room_waiters", 0));
}

TEST_F(Bounds, RoomThatIsReservedAndNeverUsed) {
  const Raw idle = open();
  EXPECT_EQ(idle.call(wire::Reserve{.id = 1, .size = kMost}).header.status, Status::kOk);
  EXPECT_TRUE(stat_becomes("writing_bytes", 0));
}

TEST_F(Bounds, Connections) {
  const NodeProcess node({"--max-connections", "16"});
  std::list<Raw> connections;
  const auto connect_many = [&] {
    for (int i = 0; i < 64; ++i) connections.emplace_back(node.address(), Role::kControl);
  };
  EXPECT_ANY_THROW(connect_many());
  EXPECT_EQ(connections.size(), 16U);
  EXPECT_EQ(connections.front().call(wire::Ping{}).header.status, Status::kOk);
  connections.clear();
  must(must(Client::open(node.address())).contains("key"));
}

}  // namespace
}  // namespace leasehold::support
