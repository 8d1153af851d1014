#include "metrics/http_server.h"

#include <gtest/gtest.h>
#include <httplib.h>

namespace leasehold::metrics {
namespace {

TEST(HttpServer, APageThatThrowsFailsOnlyItsOwnRequest) {
  const auto server = HttpServer::start("127.0.0.1:0", [](std::string_view path) {
    if (path == "/large") throw std::bad_alloc();
    return Page{200, "ok\n"};
  });
  ASSERT_TRUE(server.ok());
  httplib::Client client("http://" + (*server)->address());
  for (const auto& [path, status] : {std::pair("/large", 500), std::pair("/small", 200)}) {
    const httplib::Result reply = client.Get(path);
    ASSERT_TRUE(reply);
    EXPECT_EQ(reply->status, status);
  }
}

TEST(HttpServer, ATargetMayBeAWholeUrl) {
  const auto server = HttpServer::start("127.0.0.1:0", [](std::string_view path) {
    return Page{200, std::string(path)};
  });
  httplib::Client client("http://" + (*server)->address());
  for (const auto& [target, path] :
       {std::pair("http://node:9400/metrics?a=b/c", "/metrics"), std::pair("HTTP://node", "/"),
        std::pair("/a://b/c", "/a://b/c")})
    EXPECT_EQ(client.Get(target)->body, path);
}

}  // namespace
}  // namespace leasehold::metrics
