// Answers GET and HEAD on a port that needs no secret, on one thread of its own.
//
// Invariant: what callers can make it hold is bounded. A connection has one request, with a short
// header and no body, and one deadline. When there are too many, the oldest is closed.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "leasehold/result.h"

namespace leasehold::metrics {

struct Page {
  unsigned status = 200;
  std::string body;
  const char* content_type = "text/plain; charset=utf-8";
};

class HttpServer {
 public:
  using Pages = std::function<Page(std::string_view path)>;

  static Result<std::unique_ptr<HttpServer>> start(std::string_view address, Pages pages);
  virtual ~HttpServer() = default;  // Closes every connection, and waits for no caller.

  virtual std::string address() const = 0;  // With the port that was chosen.
};

}  // namespace leasehold::metrics
