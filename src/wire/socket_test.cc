#include "wire/socket.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

namespace leasehold::wire {
namespace {

TEST(Socket, AnOutgoingConnectionDoesNotKeepANodeFromItsPort) {
  const Result<Listener> other = bind_tcp("127.0.0.1:0");
  ASSERT_EQ(listen(other->socket.get(), 1), 0);
  const Result<Fd> outgoing = connect_tcp(other->address.text(), boot_time() + 60s);
  const std::string route = route_of(*outgoing, End::kCaller);

  const Result<Listener> node = bind_tcp(route.substr(0, route.find(' ')));
  ASSERT_TRUE(node.ok()) << node.error().message;
  EXPECT_EQ(listen(node->socket.get(), 1), 0);
}

}  // namespace
}  // namespace leasehold::wire
