#include "rpc/dialer.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <filesystem>
#include <future>

namespace leasehold::rpc {
namespace {

size_t threads() {
  const std::filesystem::directory_iterator tasks("/proc/self/task");
  return std::distance(begin(tasks), end(tasks));
}

TEST(Dialer, ManyDialsToASilentPeerShareAFewThreads) {
  constexpr int kDials = 100;
  Result<wire::Listener> silent = wire::bind_tcp("127.0.0.1:0");
  ASSERT_TRUE(silent.ok());
  ASSERT_EQ(listen(silent->socket.get(), kDials), 0);
  wire::Loop loop("test", {});
  loop.start();
  Dialer dialer(loop, {});
  const size_t before = threads();

  int failed = 0;
  std::promise<void> all_failed;
  for (int i = 0; i < kDials; ++i) {
    const wire::HostPort address{i % 2 == 0 ? "127.0.0.1" : "localhost", silent->address.port};
    dialer.dial(address.text(), wire::Role::kPeer, {}, [&](const Result<wire::Dialed>& dialed) {
      EXPECT_FALSE(dialed.ok());
      if (++failed == kDials) all_failed.set_value();
    });
  }
  size_t most = 0;
  for (const auto end = all_failed.get_future(); end.wait_for(1ms) != std::future_status::ready;)
    most = std::max(most, threads());
  loop.stop();
  EXPECT_LE(most, before + Dialer::kMaxNames);
}

}  // namespace
}  // namespace leasehold::rpc
