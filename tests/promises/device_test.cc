// The driver is the fake, whose copies happen only when they are awaited.
#include "support/fixture.h"
#include "weights/device/ring.h"

namespace leasehold::support {
namespace {

using weights::DeviceBytes;

class Gpu : public TcpNodeTest {
 protected:
  static std::vector<DeviceBytes> cut(std::string& memory, uint64_t each) {
    std::vector<DeviceBytes> parts;
    for (uint64_t at = 0; at < memory.size(); at += each)
      parts.push_back(
          {reinterpret_cast<uint64_t>(&memory[at]), std::min(each, memory.size() - at)});
    return parts;
  }

  weights::Snapshot hold(std::span<const DeviceBytes> buffers) const {
    std::vector<weights::Range> ranges;
    for (const DeviceBytes& buffer : buffers)
      ranges.push_back(
          {0, {static_cast<int64_t>(buffer.address - buffers[0].address), buffer.size}});
    const auto choose = [&](const weights::Contents&) { return ranges; };
    return must(weights::Snapshot::hold(*client_, "policy", {.choose = choose})).value();
  }

  weights::Device device_ = must(weights::Device::open(0, 7));
};

TEST_F(Gpu, ASetLargerThanTheRingGoesBothWays) {
  start({"--memory", "256MiB"});
  std::string trainer = test_value(1, weights::kRingBytes + 20 * kMiB + 3);
  auto draft = must(weights::Draft::begin(*client_, "policy", {{{trainer.size()}}}));
  auto writer = must(weights::Writer::open(*client_, "policy", draft.ticket(), 0));
  must(write_from_device(writer, device_, cut(trainer, 11 * kMiB + 1)));
  must(draft.commit({{must(writer.receipt())}}));

  std::string sampler(trainer.size(), '\0');
  const std::vector<DeviceBytes> buffers = cut(sampler, 3 * kMiB - 1);
  must(read_to_device(*client_, hold(buffers), device_, buffers, 0));
  EXPECT_TRUE(sampler == trainer);
}

TEST_F(Gpu, BytesThatCannotBeVerifiedNeverReachIt) {
  start();
  must(weights::publish(*client_, "policy", {{as_bytes(test_value(1, kMiB))}}));
  std::string sampler(kMiB, 'x');
  const std::vector<DeviceBytes> buffers = cut(sampler, kMiB);
  const weights::Snapshot held = hold(buffers);
  node_.reset();
  EXPECT_FALSE(read_to_device(*client_, held, device_, buffers, 0).ok());
  EXPECT_TRUE(sampler == std::string(kMiB, 'x'));
  EXPECT_FALSE(weights::Device::open(1, 0).ok());
}

}  // namespace
}  // namespace leasehold::support
