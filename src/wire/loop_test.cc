#include "wire/loop.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <latch>

#include "wire/socket.h"

namespace leasehold::wire {
namespace {

class LateEcho final : public Connection {
 public:
  using Connection::Connection;

 private:
  size_t on_bytes(Bytes bytes) override {
    out_.text().append(as_text(bytes));
    flush_within(2ms);
    return bytes.size();
  }
};

class ClosesWhenSilent final : public Connection {
 public:
  using Connection::Connection;

 private:
  size_t on_bytes(Bytes bytes) override { return bytes.size(); }
  void on_silence(Duration /*silence*/) override { close(); }
};

class EchoOfALargeValue final : public Connection {
 public:
  using Connection::Connection;

 private:
  size_t on_bytes(Bytes bytes) override {
    out_.text().append(as_text(bytes));
    return bytes.size();
  }
  uint64_t bytes_to_come() const override { return 1'000'000; }
};

TEST(LoopTest, HearsASenderWhoseLargeValueOnlyTrickles) {
  const Result<Listener> listener = bind_tcp("127.0.0.1:0");
  ASSERT_EQ(listen(listener->socket.get(), 1), 0);
  const Fd own = *connect_tcp(listener->address.text(), boot_time() + 60s);
  ASSERT_TRUE(await(listener->socket, POLLIN, boot_time() + 60s).ok());
  Loop loop("test", {});
  loop.start();
  loop.add(std::make_shared<EchoOfALargeValue>(
      Channel(Fd(accept(listener->socket.get(), nullptr, nullptr)))));
  for (const char sent : {'a', 'b', 'c'}) {
    char heard = 0;
    ASSERT_EQ(send(own.get(), &sent, 1, 0), 1);
    ASSERT_TRUE(await(own, POLLIN, boot_time() + 60s).ok());
    ASSERT_EQ(recv(own.get(), &heard, 1, 0), 1);
    EXPECT_EQ(heard, sent);
  }
}

// The loop has no timer while it is empty.
// A pair of sockets, one end of which a loop may serve.
struct Ends {
  Ends() {
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
    own = Fd(ends[0]);
    served = Fd(ends[1]);
  }

  Fd own;
  Fd served;
};

class Calling final : public Connection {
 public:
  Calling(Fd socket, bool is_urgent, std::function<void(bool is_abandoned)> on_read)
      : Connection(Channel(std::move(socket))),
        is_urgent_(is_urgent),
        on_read_(std::move(on_read)) {}

 private:
  size_t on_bytes(Bytes bytes) override {
    on_read_(is_abandoned());
    return bytes.size();
  }
  bool urgent() const override { return is_urgent_; }

  bool is_urgent_;
  std::function<void(bool)> on_read_;
};

// A slower machine only has the loop look at its peer more often.
TEST(LoopTest, ServesAPeerBeforeTheClientsThatWereWaiting) {
  constexpr int kClients = 100;
  std::vector<Ends> clients(kClients);
  Ends peer;
  int served = 0;
  int served_before_the_peer = 0;
  std::latch done(kClients + 1);
  Loop loop("test", {});
  loop.add(std::make_shared<Calling>(std::move(peer.served), true, [&](bool /*is_abandoned*/) {
    served_before_the_peer = served;
    done.count_down();
  }));
  for (Ends& client : clients) {
    ASSERT_EQ(send(client.own.get(), "x", 1, 0), 1);
    loop.add(std::make_shared<Calling>(std::move(client.served), false, [&](bool /*is_abandoned*/) {
      if (served++ == 0) send(peer.own.get(), "x", 1, 0);
      std::this_thread::sleep_for(2ms);
      done.count_down();
    }));
  }
  loop.start();
  done.wait();
  loop.stop();
  EXPECT_LE(served_before_the_peer, 4);
}

TEST(LoopTest, SaysWhichBytesWereLeftByASenderThatHasGone) {
  for (const bool has_gone : {false, true}) {
    Ends ends;
    ASSERT_EQ(send(ends.own.get(), "x", 1, 0), 1);
    if (has_gone) ends.own = {};
    std::latch done(1);
    Loop loop("test", {});
    loop.add(std::make_shared<Calling>(std::move(ends.served), false, [&](bool is_abandoned) {
      EXPECT_EQ(is_abandoned, has_gone);
      done.count_down();
    }));
    loop.start();
    done.wait();
  }
}

TEST(LoopTest, NoticesSilenceAgainOnceItHasAConnection) {
  Loop loop("test", {});
  loop.start();
  for (int i = 0; i < 3; ++i) {
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), 0);
    const Fd own(ends[0]);
    loop.add(std::make_shared<ClosesWhenSilent>(Channel(Fd(ends[1]))));
    char heard = 0;
    EXPECT_EQ(recv(own.get(), &heard, 1, 0), 0);
  }
}

TEST(LoopTest, TicksAgainAndAgainWithNothingToWakeIt) {
  std::latch ticked(20);
  int ticks = 0;
  Loop loop("test", {[&] { ticked.count_down(++ticks <= 20 ? 1 : 0); }, 1ms});
  loop.start();
  ticked.wait();
  loop.stop();
  EXPECT_GE(ticks, 20);
}

TEST(LoopTest, SendsOutputThatWaitedInVainForMore) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), 0);
  const Fd own(ends[0]);
  Loop loop("test", {.tick = 1h});
  loop.start();
  loop.add(std::make_shared<LateEcho>(Channel(Fd(ends[1]))));
  for (const char sent : {'a', 'b', 'c'}) {
    char heard = 0;
    ASSERT_EQ(send(own.get(), &sent, 1, 0), 1);
    ASSERT_EQ(recv(own.get(), &heard, 1, 0), 1);
    EXPECT_EQ(heard, sent);
  }
}

}  // namespace
}  // namespace leasehold::wire
