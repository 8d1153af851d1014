#include "wire/cipher.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <random>
#include <string>

#include "base/fd.h"

namespace leasehold::wire {
namespace {

class CipherTest : public testing::Test {
 protected:
  CipherTest() {
    std::array<int, 2> ends{};
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
    near_ = Fd(ends[0]);
    far_ = Fd(ends[1]);
  }

  std::optional<size_t> send(std::string_view text) {
    const size_t half = text.size() / 2;
    auto* start = const_cast<char*>(text.data());
    const std::array<iovec, 3> parts{{{start, half}, {}, {start + half, text.size() - half}}};
    return sender_.send(near_.get(), parts);
  }

  std::optional<std::string> receive(size_t most) {
    std::string text(most, '\0');
    const iovec part{text.data(), most};
    const std::optional<size_t> size = receiver_.receive(far_.get(), {&part, 1});
    return size ? std::optional(text.substr(0, *size)) : std::nullopt;
  }

  bool is_readable() const {
    pollfd wanted{far_.get(), POLLIN};
    return poll(&wanted, 1, 0) == 1;
  }

  std::string record_of(std::string_view text) {
    EXPECT_EQ(send(text), text.size());
    std::string record(1024, '\0');
    record.resize(read(far_.get(), record.data(), record.size()));
    return record;
  }

  void inject(std::string_view bytes) {
    EXPECT_EQ(write(near_.get(), bytes.data(), bytes.size()), std::ssize(bytes));
  }

  Fd near_;
  Fd far_;
  Cipher sender_{{1}, {2}};
  Cipher receiver_{{2}, {1}};
};

TEST_F(CipherTest, CarriesAStreamThatIsSentAndTakenInAnyPiecesOnlyWhenPollSaysSo) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto some = [&] { return 1 + random() % (size_t{1} << random() % 20); };
  std::string all(20 << 20, '\0');
  for (char& each : all) each = static_cast<char>(random());
  std::string taken;
  for (size_t sent = 0; sent < all.size() || is_readable();) {
    if (sent < all.size()) sent += send(std::string_view(all).substr(sent, some())).value();
    if (is_readable() && random() % 2 == 0) taken += receive(some()).value();
  }
  EXPECT_TRUE(taken == all);
}

TEST_F(CipherTest, HidesTheTextAndTakesARecordThatComesByteByByte) {
  const std::string record = record_of("a rollout");
  EXPECT_EQ(record.find("rollout"), std::string::npos);
  for (size_t at = 0; at < record.size(); ++at) {
    EXPECT_EQ(receive(64), "");
    inject(record.substr(at, 1));
  }
  EXPECT_EQ(receive(64), "a rollout");
  EXPECT_FALSE(is_readable());
}

TEST_F(CipherTest, EndsAtARecordThatIsRepeated) {
  const std::string record = record_of("once");
  inject(record + record);
  EXPECT_EQ(receive(64), "once");
  EXPECT_TRUE(is_readable());
  EXPECT_EQ(receive(64), std::nullopt);
}

class DamagedRecord : public CipherTest, public testing::WithParamInterface<size_t> {};

TEST_P(DamagedRecord, EndsTheStream) {
  std::string record = record_of("text");
  record.at(GetParam()) ^= 1;
  inject(record + std::string(Cipher::kMaxText + 64, 'x'));
  EXPECT_EQ(receive(64), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(, DamagedRecord, testing::Range<size_t>(0, 24));

}  // namespace
}  // namespace leasehold::wire
