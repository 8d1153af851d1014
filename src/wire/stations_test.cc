#include "wire/stations.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <deque>
#include <random>

#include "base/random.h"
#include "wire/socket.h"

namespace leasehold::wire {
namespace {

class Echo final : public Connection {
 public:
  using Connection::Connection;
  std::atomic<int> core{-1};
  std::atomic<bool> closed{false};
  std::atomic<pid_t> thread{0};
  std::atomic<bool> held_up{false};
  std::atomic<bool> midway{false};
  std::atomic<Duration> silent_for{0s};
  std::atomic<Connection*> also_to{nullptr};
  bool is_urgent = false;

 private:
  size_t on_bytes(Bytes bytes) override {
    core = sched_getcpu();
    thread = gettid();
    held_up.wait(true);
    out_.text().append(as_text(bytes));
    if (Connection* other = also_to) {
      other->out().text().append(as_text(bytes));
      other->flush_soon();
    }
    return bytes.size();
  }
  void on_closed() override { closed = true; }
  void on_silence(Duration silence) override { silent_for = silence; }
  bool within_request() const override { return midway; }
  bool within_batch() const override { return midway; }
  bool urgent() const override { return is_urgent; }
};

bool eventually(const std::function<bool()>& condition) {
  for (const Time end = boot_time() + 60s; boot_time() < end; std::this_thread::sleep_for(1ms)) {
    if (condition()) return true;
  }
  return false;
}

// The parameter says whether the connection has rings.
class StationsTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    loops_.emplace_back("home", Loop::Hooks{}).start();
    cores_.resize(std::min<size_t>(cores_.size(), 3));
    for (const int core : cores_) {
      loops_.emplace_back("station", Loop::Hooks{}).start();
      ASSERT_TRUE(stations_.open(loops_.back(), core).ok());
    }
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    const Result<Fd> file = Rings::create();
    const auto channel = [&](int end, Side side) {
      return GetParam() ? Channel(Fd(end), *Rings::map(*file, side)) : Channel(Fd(end));
    };
    client_ = channel(ends[0], Side::kClient);
    echo_ = std::make_shared<Echo>(channel(ends[1], Side::kNode));
    loops_[0].add(echo_);
    stations_.enrol(hello_, echo_);
    ASSERT_EQ(round_trip("in"), "in");
  }
  void TearDown() override { stop(); }

  void stop() {
    for (Loop& loop : loops_) loop.stop();
  }

  bool summon_to(int core, bool stay = true) {
    return summon(name_, Role::kControl, core, {ticket_of(hello_.nonce), stay});
  }

  std::string round_trip(const std::string& text) {
    OutQueue out;
    out.text() = text;
    std::string back;
    std::vector<std::byte> scratch(64 * kKiB);
    for (const Time end = boot_time() + 60s; back.size() < text.size() && boot_time() < end;) {
      out.flush(client_);
      client_.ring_doorbell();
      const Bytes bytes = client_.peek(scratch).value_or(Bytes());
      back.append(as_text(bytes));
      client_.consume(bytes, bytes.size());
      std::this_thread::yield();
    }
    return back;
  }

  bool arrives_at(const Loop& loop) {
    return eventually([&] { return &echo_->owner() == &loop; });
  }

  bool may_run_on(int core) {
    cpu_set_t allowed{};
    return sched_getaffinity(echo_->thread, sizeof allowed, &allowed) == 0 &&
           CPU_ISSET(core, &allowed);
  }

  std::string name_ = "stations-test-" + std::to_string(random_value<uint64_t>());
  std::vector<int> cores_ = usable_cores();
  Hello hello_{.nonce = random_value<Nonce>()};
  std::deque<Loop> loops_;
  Stations stations_{name_, Role::kControl};
  Channel client_{Fd()};
  std::shared_ptr<Echo> echo_;
};

INSTANTIATE_TEST_SUITE_P(, StationsTest, testing::Bool());

TEST_P(StationsTest, AConnectionIsServedOnTheCoreThatItIsSummonedTo) {
  for (size_t i = 0; i < cores_.size(); ++i) {
    ASSERT_TRUE(summon_to(cores_[i]));
    ASSERT_TRUE(arrives_at(loops_[i + 1]));
    // On a busy machine, the station may have been moved off its core.
    EXPECT_TRUE(eventually([&] {
      return summon_to(cores_[i]) && round_trip("where?") == "where?" && echo_->core == cores_[i];
    }));
  }
  EXPECT_EQ(loops_[0].connections(), 0U);
}

TEST_P(StationsTest, AConnectionGoesBackWhenDismissedOrIdle) {
  for (const bool dismissed : {true, false}) {
    ASSERT_TRUE(summon_to(cores_[0]));
    ASSERT_TRUE(arrives_at(loops_[1]));
    EXPECT_EQ(round_trip("here"), "here");
    EXPECT_TRUE(!dismissed || summon_to(cores_[0], false));
    EXPECT_TRUE(arrives_at(loops_[0]));
    EXPECT_EQ(round_trip("home"), "home");
  }
}

TEST_P(StationsTest, AConnectionThatStallsWithinARequestStaysAndItsSilenceGoesOn) {
  echo_->midway = true;
  ASSERT_TRUE(summon_to(cores_[0]));
  ASSERT_TRUE(arrives_at(loops_[1]));
  EXPECT_EQ(round_trip("half"), "half");
  EXPECT_TRUE(eventually([&] { return echo_->silent_for.load() > 1500ms; }));
  EXPECT_EQ(&echo_->owner(), &loops_[1]);
}

TEST_P(StationsTest, RepliesLeaveThoughTheStreamStopsWithinARequest) {
  echo_->midway = true;
  EXPECT_EQ(round_trip("at home"), "at home");
  ASSERT_TRUE(summon_to(cores_[0]));
  ASSERT_TRUE(arrives_at(loops_[1]));
  EXPECT_EQ(round_trip("at a station"), "at a station");
}

TEST_P(StationsTest, WhatIsUrgentLeavesFirstThoughTheStreamStopsWithinARequest) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  const Fd peer(ends[0]);
  const auto link = std::make_shared<Echo>(Channel(Fd(ends[1])));
  link->is_urgent = true;
  loops_[0].post([this, link] {
    loops_[0].add(link);
    echo_->also_to = link.get();
  });
  ASSERT_TRUE(eventually([&] { return echo_->also_to != nullptr; }));
  echo_->midway = true;
  for (int i = 0; i < 20; ++i) {
    ASSERT_EQ(round_trip("x"), "x");
    char hint = 0;
    ASSERT_EQ(recv(peer.get(), &hint, 1, 0), 1) << i;
  }
}

TEST_P(StationsTest, AStationThatMakesNoProgressLeavesItsCoreUntilItIsSummoned) {
  if (cores_.size() < 2) GTEST_SKIP() << "there is no other core";
  ASSERT_TRUE(summon_to(cores_[0]));
  ASSERT_TRUE(arrives_at(loops_[1]));
  EXPECT_EQ(round_trip("here"), "here");
  echo_->held_up = true;
  std::jthread caller([&] { EXPECT_EQ(round_trip("stuck"), "stuck"); });
  EXPECT_TRUE(eventually([&] { return may_run_on(cores_[1]) && !may_run_on(cores_[0]); }));
  echo_->held_up = false;
  echo_->held_up.notify_all();
  caller.join();
  EXPECT_TRUE(eventually(
      [&] { return summon_to(cores_[0]) && may_run_on(cores_[0]) && !may_run_on(cores_[1]); }));
}

TEST_P(StationsTest, BadDatagramsChangeNothing) {
  EXPECT_FALSE(summon_to(CPU_SETSIZE));
  const std::string station = name_ + "/0/" + std::to_string(cores_[0]);
  const std::string sound = encode(Summons{ticket_of(hello_.nonce)});
  for (const std::string& bad :
       {std::string(), sound.substr(1), sound + "x", std::string(5000, 'x'), encode(Summons{1})}) {
    EXPECT_TRUE(send_datagram(station, bad));
  }
  EXPECT_EQ(round_trip("still"), "still");
  EXPECT_EQ(&echo_->owner(), &loops_[0]);
  EXPECT_TRUE(send_datagram(station, sound));
  EXPECT_TRUE(arrives_at(loops_[1]));
}

TEST_P(StationsTest, AStreamStaysWholeWhileItMovesAndEndsWithTheLoops) {
  const std::jthread summoner([&](const std::stop_token& stop) {
    for (std::mt19937 random(1); !stop.stop_requested(); std::this_thread::sleep_for(20us))
      summon_to(cores_[random() % cores_.size()], random() % 3 != 0);
  });
  std::mt19937 random(2);
  for (int i = 0; i < 150; ++i) {
    std::string text(1 + random() % (2U << random() % 21), '\0');
    for (size_t at = 0; at < text.size(); at += 7) text[at] = static_cast<char>(random());
    if (GetParam()) client_.rings()->narrow(random() % 2 == 0);
    ASSERT_TRUE(round_trip(text) == text) << i;
  }
  stop();
  EXPECT_TRUE(echo_->closed);
}

TEST(Rings, KeepTheirWidthWhileTheyHoldAnything) {
  const Result<Fd> file = Rings::create();
  Rings client = *Rings::map(*file, Side::kClient);
  Rings node = *Rings::map(*file, Side::kNode);
  std::string text(kMiB, 'x');
  const iovec all{text.data(), text.size()};
  EXPECT_EQ(client.write({&all, 1}), kMiB);
  for (uint64_t left = kMiB; left > 0;) {
    client.narrow(true);
    EXPECT_FALSE(client.is_narrow());
    const size_t size = node.peek().value_or(Bytes()).size();
    ASSERT_GT(size, 0U);
    node.consume(size);
    left -= size;
  }
  client.narrow(true);
  EXPECT_EQ(client.write({&all, 1}), 256 * kKiB);
}

}  // namespace
}  // namespace leasehold::wire
