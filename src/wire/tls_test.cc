#include "wire/tls.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/socket.h>

#include <random>
#include <string>

#include "wire/socket.h"

namespace leasehold::wire {
namespace {

bool shake_hands(Tls& client, Tls& node) {
  std::string bytes;
  Result<bool> done = false;
  for (Tls* end : {&client, &node, &client, &node}) {
    const std::string received = std::exchange(bytes, {});
    if (done.ok()) done = end->shake_hands(as_bytes(received), bytes);
  }
  return done.ok() && *done;
}

TEST(TlsHandshake, FailsWithAnotherKey) {
  Tls client(Side::kClient, {1});
  Tls node(Side::kNode, {2});
  EXPECT_FALSE(shake_hands(client, node));
}

TEST(TlsHandshake, TakesNoCertificateInPlaceOfTheKey) {
  const std::shared_ptr<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::shared_ptr<X509> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -60);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), EVP_sha256());
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  const std::shared_ptr<SSL> server(SSL_new(context.get()), SSL_free);
  ASSERT_EQ(SSL_use_cert_and_key(server.get(), certificate.get(), key.get(), nullptr, 1), 1);
  SSL_set_bio(server.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));

  Tls client(Side::kClient, {1});
  std::string hello;
  ASSERT_TRUE(client.shake_hands({}, hello).ok());
  BIO_write(SSL_get_rbio(server.get()), hello.data(), static_cast<int>(hello.size()));
  SSL_accept(server.get());
  std::string answer(4096, '\0');
  answer.resize(BIO_read(SSL_get_wbio(server.get()), answer.data(), 4096));
  const Result<bool> done = client.shake_hands(as_bytes(answer), hello);
  ASSERT_FALSE(done.ok());
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "certificate verify failed", done.error().message);
}

class TlsTest : public testing::Test {
 protected:
  void SetUp() override {
    const Result<Listener> listener = bind_tcp("127.0.0.1:0");
    ASSERT_TRUE(listener.ok() && listen(listener->socket.get(), 1) == 0);
    Result<Fd> connected = connect_tcp(listener->address.text(), boot_time() + 1min);
    ASSERT_TRUE(connected.ok() && await(listener->socket, POLLIN, boot_time() + 1min).ok());
    near_ = *std::move(connected);
    far_ = Fd(accept4(listener->socket.get(), nullptr, nullptr, SOCK_CLOEXEC));
    ASSERT_TRUE(shake_hands(sender_, receiver_));
  }

  std::optional<size_t> send(std::string_view text) {
    const size_t half = text.size() / 2;
    auto* start = const_cast<char*>(text.data());
    const std::array<iovec, 3> parts{{{start, half}, {}, {start + half, text.size() - half}}};
    return sender_.send(near_.get(), parts);
  }

  // Throws if poll() tells of nothing.
  std::optional<std::string> receive(size_t most) {
    await_bytes();
    std::string text(most, '\0');
    const iovec part{text.data(), most};
    const std::optional<size_t> size = receiver_.receive(far_.get(), {&part, 1});
    return size ? std::optional(text.substr(0, *size)) : std::nullopt;
  }

  void await_bytes() const {
    if (!await(far_, POLLIN, boot_time() + 30s).ok()) throw std::runtime_error("nothing came");
  }

  bool is_readable() const {
    pollfd wanted{far_.get(), POLLIN};
    return poll(&wanted, 1, 0) == 1;
  }

  std::string record_of(std::string_view text) {
    EXPECT_EQ(send(text), text.size());
    await_bytes();
    std::string record(1024, '\0');
    record.resize(read(far_.get(), record.data(), record.size()));
    return record;
  }

  void inject(std::string_view bytes) {
    EXPECT_EQ(write(near_.get(), bytes.data(), bytes.size()), std::ssize(bytes));
  }

  std::string record_of_taken(std::string_view text) {
    std::string record = record_of(text);
    inject(record);
    EXPECT_EQ(receive(64), text);
    return record;
  }

  Fd near_;
  Fd far_;
  Tls sender_{Side::kClient, {1}};
  Tls receiver_{Side::kNode, {1}};
};

TEST_F(TlsTest, CarriesAStreamThatIsSentAndTakenInAnyPiecesOnlyWhenPollSaysSo) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto some = [&] { return 1 + random() % (size_t{1} << random() % 20); };
  std::string all(20 << 20, '\0');
  for (char& each : all) each = static_cast<char>(random());
  std::string taken;
  for (size_t sent = 0; taken.size() < all.size();) {
    if (sent < all.size()) sent += send(std::string_view(all).substr(sent, some())).value();
    if (sent == all.size() || (is_readable() && random() % 2 == 0))
      taken += receive(some()).value();
  }
  EXPECT_TRUE(taken == all);
}

TEST_F(TlsTest, HidesTheTextAndTakesARecordThatComesByteByByte) {
  const std::string record = record_of("a rollout");
  EXPECT_EQ(record.find("rollout"), std::string::npos);
  for (size_t at = 0; at < record.size(); ++at) {
    inject(record.substr(at, 1));
    EXPECT_EQ(receive(64), at + 1 < record.size() ? "" : "a rollout");
  }
  EXPECT_FALSE(is_readable());
}

TEST_F(TlsTest, GoesOnWithANewKey) {
  const size_t usual = record_of_taken("x").size();
  const std::string all(Tls::kRecordsForAKey - 2, 'x');
  std::string taken;
  for (size_t sent = 0; taken.size() < all.size();) {
    if (sent < all.size()) sent += send("x").value();
    if (sent == all.size() || is_readable()) taken += receive(64).value();
  }
  EXPECT_GT(record_of_taken("y").size(), usual);
  EXPECT_EQ(record_of_taken("z").size(), usual);
}

TEST_F(TlsTest, EndsAtARecordThatIsRepeated) {
  const std::string record = record_of("once");
  inject(record + record);
  EXPECT_EQ(receive(64), "once");
  EXPECT_TRUE(is_readable());
  EXPECT_EQ(receive(64), std::nullopt);
}

class DamagedRecord : public TlsTest, public testing::WithParamInterface<size_t> {};

TEST_P(DamagedRecord, EndsTheStream) {
  std::string record = record_of("text");
  record.at(GetParam()) ^= 1;
  inject(record + std::string(1024, 'x'));
  EXPECT_EQ(receive(64), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(, DamagedRecord, testing::Range<size_t>(0, 26));

}  // namespace
}  // namespace leasehold::wire
