#include "metrics/http_server.h"

#include <fcntl.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <deque>
#include <thread>

#include "base/error.h"
#include "wire/socket.h"

namespace leasehold::metrics {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

constexpr size_t kMostConnections = 64;
constexpr uint32_t kMostHeaderBytes = 16 << 10;
constexpr Duration kLongestExchange = 10s;
constexpr Duration kPauseAfterFailedAccept = 50ms;

// A target is a path, or a whole URL (RFC 9112, 3.2.2).
std::string path_in(std::string target) {
  target = target.substr(0, target.find('?'));
  const size_t scheme_end = target.find("://");
  if (target.starts_with('/') || scheme_end == std::string::npos) return target;
  const size_t path = target.find('/', scheme_end + 3);
  return path == std::string::npos ? "/" : target.substr(path);
}

// One connection. It lives for as long as it has a read or a write under way.
class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(tcp::socket socket, const HttpServer::Pages& pages)
      : stream_(std::move(socket)), pages_(pages) {}

  // The parser's own limit holds only for what it is given at once, so it is given all at once.
  void begin() {
    stream_.expires_after(kLongestExchange);
    asio::async_read_until(
        stream_, asio::dynamic_buffer(header_, kMostHeaderBytes), "\r\n\r\n",
        [self = shared_from_this()](error_code error, size_t /*bytes*/) { self->parse(error); });
  }

  void close() { stream_.close(); }

 private:
  void parse(error_code error) {
    request_.header_limit(kMostHeaderBytes);
    if (!error) request_.put(asio::buffer(header_), error);
    answer(error ? Page{400, "the request is malformed, or too long\n"} : page());
  }

  bool is_head() const { return request_.get().method() == http::verb::head; }

  Page page() const try {
    if (request_.get().method() != http::verb::get && !is_head()) return {405, "use GET\n"};
    return pages_(path_in(std::string(request_.get().target())));
  } catch (const std::exception& error) {
    return {500, fmt::format("{}\n", error.what())};
  }

  void answer(Page page) {
    response_.result(page.status);
    response_.set(http::field::content_type, page.content_type);
    response_.keep_alive(false);
    response_.content_length(page.body.size());
    if (!is_head()) response_.body() = std::move(page.body);
    http::async_write(
        stream_, response_,
        [self = shared_from_this()](error_code /*error*/, size_t /*bytes*/) { self->close(); });
  }

  boost::beast::tcp_stream stream_;
  const HttpServer::Pages& pages_;
  std::string header_;
  http::request_parser<http::empty_body> request_;
  http::response<http::string_body> response_;
};

class Acceptor final : public HttpServer {
 public:
  // Throws std::system_error if its thread cannot start, and Boost's if it cannot listen.
  Acceptor(wire::Listener listener, Pages pages)
      : address_(listener.address.text()), pages_(std::move(pages)) {
    const bool is_v6 = listener.place.ip.find(':') != std::string::npos;
    acceptor_.assign(is_v6 ? tcp::v6() : tcp::v4(),
                     fcntl(listener.socket.get(), F_DUPFD_CLOEXEC, 0));
    acceptor_.listen();
    accept();
    thread_ = std::jthread([this] { events_.run(); });
  }
  ~Acceptor() override { events_.stop(); }

  std::string address() const override { return address_; }

 private:
  void accept() {
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      if (!error) serve(std::move(socket));
      pause_.expires_after(error ? kPauseAfterFailedAccept : 0s);
      pause_.async_wait([this](error_code /*error*/) { accept(); });
    });
  }

  void serve(tcp::socket socket) {
    std::erase_if(open_, [](const auto& each) { return each.expired(); });
    if (open_.size() == kMostConnections) {
      open_.front().lock()->close();
      open_.pop_front();
    }
    const auto exchange = std::make_shared<Exchange>(std::move(socket), pages_);
    open_.push_back(exchange);
    exchange->begin();
  }

  std::string address_;
  Pages pages_;
  asio::io_context events_;
  tcp::acceptor acceptor_{events_};
  asio::steady_timer pause_{events_};
  std::deque<std::weak_ptr<Exchange>> open_;  // The oldest first.
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::start(std::string_view address, Pages pages) try {
  Result<wire::Listener> listener = wire::bind_tcp(address);
  if (!listener.ok()) return listener.error();
  return std::unique_ptr<HttpServer>(new Acceptor(std::move(*listener), std::move(pages)));
} catch (const boost::system::system_error& error) {
  return fail(Errc::kInvalidArgument, "cannot listen on {}: {}", address, error.what());
} catch (const std::system_error& error) {
  return fail(Errc::kInvalidArgument,
              "cannot start a thread: {}; raise the limit on processes (ulimit -u, or a "
              "container's pids.max)",
              error.what());
}

}  // namespace leasehold::metrics
