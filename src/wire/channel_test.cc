#include "wire/channel.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <deque>
#include <random>
#include <thread>

#include "base/units.h"
#include "wire/socket.h"

namespace leasehold::wire {
namespace {

std::vector<int> open_files() {
  std::vector<int> files;
  for (int file = 0; file < 1024; ++file) {
    if (fcntl(file, F_GETFD) >= 0) files.push_back(file);
  }
  return files;
}

class TcpChannel : public testing::Test {
 protected:
  void SetUp() override {
    const Result<Listener> listener = bind_tcp("127.0.0.1:0");
    ASSERT_EQ(listen(listener->socket.get(), 1), 0);
    sender_ = Channel(*connect_tcp(listener->address.text(), boot_time() + 60s));
    pollfd arrival{listener->socket.get(), POLLIN};
    ASSERT_EQ(poll(&arrival, 1, -1), 1);
    receiver_ = Channel(Fd(accept(listener->socket.get(), nullptr, nullptr)));
  }

  void receive_some() {
    std::vector<std::byte> scratch(100 * kKiB);
    const Bytes bytes = receiver_.peek(scratch).value_or(Bytes());
    received_.append(as_text(bytes));
    receiver_.consume(bytes, bytes.size());
  }

  // Sends and receives until that many bytes have come.
  bool deliver(size_t total) {
    const Time deadline = boot_time() + 60s;
    while (received_.size() < total && boot_time() < deadline && out_.flush(sender_))
      receive_some();
    return received_.size() == total;
  }

  static void say(Channel& from, std::string_view text) {
    const iovec part{const_cast<char*>(text.data()), text.size()};
    ASSERT_EQ(from.send({&part, 1}), text.size());
  }

  // Gives "ended" once the stream has.
  static std::string hear(Channel& at, bool answers = true) {
    pollfd arrival{at.fd(), POLLIN};
    EXPECT_EQ(poll(&arrival, 1, 60'000), 1);
    std::array<std::byte, 100> scratch{};
    const std::optional<Bytes> bytes = at.peek(scratch);
    if (!bytes) return "ended";
    if (!answers) at.note_unanswered(*bytes);
    at.consume(*bytes, bytes->size());
    return std::string(as_text(*bytes));
  }

  // The socket takes this little at once, so the pipe is drained and stays open.
  bool sends_by_reference() {
    const std::string value(kSmallestReference, 'v');
    const iovec part{const_cast<char*>(value.data()), value.size()};
    const bool lasting = true;
    received_.clear();
    return sender_.send({&part, 1}, {&lasting, 1}) == value.size() && deliver(value.size()) &&
           received_ == value;
  }

  Channel sender_{Fd()};
  Channel receiver_{Fd()};
  OutQueue out_;
  std::string received_;
};

// The receiver lags, so the socket takes part of a send, and holds references for a long time while
// the queue reuses its own memory.
// This kind of socket keeps the bounds of each call.
TEST(OutQueue, SendsAFencedPartInALaterCallThanAllBeforeIt) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, ends.data()), 0);
  Channel sender{Fd(ends[0])};
  const Fd receiver(ends[1]);
  OutQueue out;
  for (int fetch = 0; fetch < 2; ++fetch) {
    out.text() += "header ";
    out.borrow(as_bytes("value "));
    out.borrow_fenced(as_bytes("stamp "));
  }
  out.flush(sender);
  for (const std::string_view call : {"header value ", "stamp header value ", "stamp "}) {
    std::string bytes(100, '\0');
    bytes.resize(std::max<ssize_t>(read(receiver.get(), bytes.data(), bytes.size()), 0));
    EXPECT_EQ(bytes, call);
  }
}

TEST_F(TcpChannel, CopiedAndReferencedPartsArriveWholeAndInOrder) {
  std::mt19937_64 random(1);
  const auto noise = [&](size_t most) {
    std::string bytes(random() % most, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random());
    return bytes;
  };
  std::deque<std::string> values;
  std::string expected;
  for (int i = 0; i < 300; ++i) {
    const std::string text = noise(4 * kKiB);
    const std::string& value = values.emplace_back(noise(i % 3 == 0 ? 300 * kKiB : 4 * kKiB));
    out_.text().append(text);
    i % 5 == 0 && !value.empty() ? out_.borrow_fenced(as_bytes(value))
                                 : out_.borrow(as_bytes(value), i % 7 != 0);
    expected += text + value;
    ASSERT_TRUE(i % 4 != 0 || out_.flush(sender_));
    if (i % 16 == 0) receive_some();
  }
  ASSERT_TRUE(deliver(expected.size()));
  EXPECT_TRUE(received_ == expected);
}

TEST_F(TcpChannel, CopiesAreOverwrittenOnlyOnceTheyHaveBeenReceived) {
  const std::string value(200 * kKiB, 'v');
  std::string expected;
  for (char round = 'a'; round <= 'z'; ++round) {
    out_.text().append(1000, round);
    out_.borrow(as_bytes(value), true);
    expected += std::string(1000, round) + value;
    ASSERT_TRUE(out_.flush(sender_));
    if (round % 5 == 0) sender_.trim();
    if (round % 3 != 0) continue;
    ASSERT_TRUE(deliver(expected.size()));
    sender_.note_all_received();
  }
  ASSERT_TRUE(deliver(expected.size()));
  EXPECT_TRUE(received_ == expected);
}

TEST_F(TcpChannel, AReplyAcknowledgesTheUnansweredMessageBeforeItsRequest) {
  constexpr uint32_t kRounds = 400;
  for (uint32_t i = 0; i < kRounds; ++i) {
    say(sender_, "release");
    ASSERT_EQ(hear(receiver_, false), "release");
    say(sender_, "lookup");
    ASSERT_EQ(hear(receiver_), "lookup");
    say(receiver_, "grant");
    ASSERT_EQ(hear(sender_), "grant");
  }
  tcp_info info{};
  socklen_t size = sizeof info;
  ASSERT_EQ(getsockopt(receiver_.fd(), IPPROTO_TCP, TCP_INFO, &info, &size), 0);
  EXPECT_LT(info.tcpi_segs_out - info.tcpi_data_segs_out, kRounds / 2);
}

TEST_F(TcpChannel, BytesThatStayedInTheSocketComeOnlyOnce) {
  std::mt19937 random(1);
  for (int i = 0; i < 1000; ++i) {
    say(sender_, std::to_string(i));
    ASSERT_EQ(hear(receiver_, random() % 2 == 0), std::to_string(i));
    if (random() % 4 != 0) continue;
    say(receiver_, "reply");
    ASSERT_EQ(hear(sender_), "reply");
  }
}

TEST_F(TcpChannel, BytesThatStayedInTheSocketDoNotMakeItsCloseAReset) {
  say(sender_, "release");
  ASSERT_EQ(hear(receiver_, false), "release");
  say(sender_, "lookup");
  ASSERT_EQ(hear(receiver_), "lookup");
  receiver_.take_socket();
  pollfd end{sender_.fd(), POLLIN};
  ASSERT_EQ(poll(&end, 1, 60'000), 1);
  EXPECT_EQ(end.revents, POLLIN);
}

TEST_F(TcpChannel, IsNotReadableUntilWhatIsExpectedHasComeOrIsGivenUp) {
  const std::string part(40 * kKiB, 'x');
  pollfd arrival{receiver_.fd(), POLLIN};
  receiver_.expect(2 * part.size());
  out_.borrow(as_bytes(part));
  while (!out_.empty() || !all_acknowledged(sender_.fd())) ASSERT_TRUE(out_.flush(sender_));
  EXPECT_EQ(poll(&arrival, 1, 0), 0);
  receiver_.expect(0);
  EXPECT_EQ(poll(&arrival, 1, 0), 1);
  receiver_.expect(2 * part.size());
  out_.borrow(as_bytes(part));
  while (!out_.empty()) ASSERT_TRUE(out_.flush(sender_));
  EXPECT_EQ(poll(&arrival, 1, 60'000), 1);
  EXPECT_TRUE(deliver(2 * part.size()));
}

TEST_F(TcpChannel, ThePipeIsKeptButIsNarrowBetweenSends) {
  const std::vector<int> before = open_files();
  std::jthread([&] {
    ASSERT_TRUE(sends_by_reference());
    EXPECT_EQ(open_files().size(), before.size() + 2);
    for (const int file : open_files()) {
      if (std::ranges::count(before, file) != 0) continue;
      EXPECT_LE(fcntl(file, F_GETPIPE_SZ), 64 * 1024);
    }
  }).join();
}

TEST_F(TcpChannel, AForkedChildSendsByReferenceWithoutItsParentsPipe) {
  ASSERT_TRUE(sends_by_reference());
  const pid_t child = fork();
  if (child == 0) {
    const size_t inherited = open_files().size();
    _exit(sends_by_reference() && open_files().size() == inherited + 2 ? 0 : 1);
  }
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  EXPECT_TRUE(sends_by_reference());
}

// It may have closed what it inherited, and opened files of its own under the same numbers.
TEST_F(TcpChannel, AForkedChildClosesNoFilesAsItExits) {
  ASSERT_TRUE(sends_by_reference());
  const pid_t child = fork();
  if (child == 0) {
    static const std::vector<int> before = open_files();
    if (std::atexit([] { _exit(open_files() == before ? 0 : 1); }) != 0) _exit(2);
    std::exit(3);
  }
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
}

TEST_F(TcpChannel, AThreadMaySendAsItEndsAndLeavesNoPipe) {
  const std::vector<int> before = open_files();
  std::jthread([&] {
    thread_local const absl::Cleanup last = [&] { EXPECT_TRUE(sends_by_reference()); };
    EXPECT_TRUE(sends_by_reference());
  }).join();
  EXPECT_EQ(open_files(), before);
}

TEST_F(TcpChannel, SendingByReferenceToAClosedPeerFailsWithoutASignal) {
  const std::string value(kMiB, 'v');
  receiver_ = Channel(Fd());
  int failures = 0;
  for (const Time deadline = boot_time() + 60s; failures < 3 && boot_time() < deadline;) {
    if (out_.empty()) out_.borrow(as_bytes(value), true);
    failures += out_.flush(sender_) ? 0 : 1;
  }
  EXPECT_EQ(failures, 3);
}

}  // namespace
}  // namespace leasehold::wire
