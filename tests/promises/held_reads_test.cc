// A get that leaves the release to its caller.
#include "support/fixture.h"

namespace leasehold::support {
namespace {

class HeldReads : public NodeTest {
 protected:
  Lease read_and_hold(std::string_view key, Leases held = Leases::kAll) {
    const auto buffers = [&](std::span<BufferRequest> requests) {
      value_.assign(requests[0].size, '\0');
      requests[0].data = reinterpret_cast<std::byte*>(value_.data());
    };
    return must(std::move(client_->get_leased({&key, 1}, buffers, 0s, held)[0])).value();
  }

  std::string value_;
};
ON_BOTH_TRANSPORTS(HeldReads);

TEST_P(HeldReads, CountOnlyOnceTheyAreReleased) {
  start();
  for (const size_t size : {0, 100, 1'000'000}) {
    put("once", test_value(1, size), {{.reads = 1}});
    read_and_hold("once", Leases::kCounted).release_unread();
    Lease held = read_and_hold("once", Leases::kCounted);
    EXPECT_TRUE(value_ == test_value(1, size));
    EXPECT_TRUE(contains("once"));
    held.release();
    EXPECT_FALSE(contains("once"));
  }
}

TEST_P(HeldReads, KeepTheirObjectInPlace) {
  start();
  put("small", "value");
  Lease held = read_and_hold("small");
  EXPECT_EQ(value_, "value");
  flood();
  EXPECT_EQ(must(held.read()), "value");
  node_.reset();
  EXPECT_EQ(error_code(held.read()), Errc::kLeaseInvalid);
}

}  // namespace
}  // namespace leasehold::support
