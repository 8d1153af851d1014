#include "control/endpoints.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <httplib.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/units.h"

namespace leasehold::control {
namespace {

using nlohmann::json;

constexpr Duration kConnectTimeout = 500ms;
constexpr Duration kLoginTimeout = 2s;  // etcd hashes the password, slowly on purpose.
constexpr Duration kStreamIdleTimeout = 10min;
constexpr size_t kMaxQuotedReply = 200;

bool mentions(std::string_view text, std::initializer_list<const char*> phrases) {
  return std::any_of(phrases.begin(), phrases.end(), [&](const char* phrase) {
    return text.find(phrase) != std::string_view::npos;
  });
}

bool token_is_stale(const Error& error) {
  return mentions(error.message, {"invalid auth token", "revision of auth store is old"});
}

Error refusal(const std::string& url, const httplib::Response& response) {
  const json reply = json::parse(response.body, nullptr, false);
  const bool explained = reply.contains("message") && reply["message"].is_string();
  const std::string text = explained ? reply["message"].get<std::string>() : response.body;
  const bool denied =
      mentions(text, {"authentication failed", "permission denied", "user name is empty",
                      "authentication is not enabled", "CommonName"});
  return fail(denied ? Errc::kUnauthorized : Errc::kUnavailable, "{} answered {}: {}", url,
              response.status, printable(text.substr(0, kMaxQuotedReply)));
}

Result<json> interpret(const std::string& url, const httplib::Result& response) {
  if (response.error() == httplib::Error::SSLServerVerification ||
      response.error() == httplib::Error::SSLLoadingCerts) {
    return fail(Errc::kUnauthorized, "cannot verify the certificate of {}", url);
  }
  if (!response) {
    return fail(Errc::kUnavailable, "no answer from {} ({})", url, to_string(response.error()));
  }
  json reply = json::parse(response->body, nullptr, false);
  if (response->status != 200 || !reply.is_object() || reply.contains("error")) {
    return refusal(url, *response);
  }
  return reply;
}

httplib::Headers headers_with(const std::string& token) {
  // A member that is cut off from its leader then fails at once, and ends its watches.
  httplib::Headers headers{{"Grpc-Metadata-hasleader", "true"}};
  if (!token.empty()) headers.emplace("Authorization", token);
  return headers;
}

bool is_url(absl::string_view url) {
  if (!absl::ConsumePrefix(&url, "http://") && !absl::ConsumePrefix(&url, "https://")) return false;
  absl::ConsumeSuffix(&url, "/");
  const size_t colon = url.rfind(':');
  uint32_t port = 0;
  return colon != 0 && colon != absl::string_view::npos &&
         url.find_first_of("/?#@+ ") == absl::string_view::npos &&
         absl::SimpleAtoi(url.substr(colon + 1), &port) && port > 0 && port <= UINT16_MAX;
}

std::unique_ptr<httplib::Client> client_for(const std::string& url, const ClusterOptions& options) {
  return std::make_unique<httplib::Client>(std::string(absl::StripSuffix(url, "/")),
                                           options.etcd_cert_file, options.etcd_key_file);
}

}  // namespace

Result<> check_etcd_options(const ClusterOptions& options) {
  constexpr Errc kBad = Errc::kInvalidArgument;
  if (options.etcd.empty()) return fail(kBad, "a cluster needs at least one etcd URL");
  if (options.etcd_cert_file.empty() != options.etcd_key_file.empty()) {
    return fail(kBad, "a client certificate for etcd needs both its file and its key's");
  }
  if (options.etcd_user.empty() && !options.etcd_password.empty()) {
    return fail(kBad, "a password for etcd needs a user");
  }
  for (const auto* file :
       {&options.etcd_ca_file, &options.etcd_cert_file, &options.etcd_key_file}) {
    if (!file->empty() && access(file->c_str(), R_OK) != 0) {
      return fail(kBad, "cannot read {}: {}", *file, errno_text());
    }
  }
  for (const std::string& url : options.etcd) {
    if (!is_url(url)) {
      return fail(kBad, "the etcd URL \"{}\" is not of the form http[s]://HOST:PORT",
                  printable(url));
    }
    if (url.starts_with("http:") && !(options.etcd_ca_file + options.etcd_cert_file).empty()) {
      return fail(kBad, "certificates are given for etcd, but {} is not https", url);
    }
    if (!client_for(url, options)->is_valid()) {
      return fail(kBad, "cannot load the certificate {} with the key {}", options.etcd_cert_file,
                  options.etcd_key_file);
    }
  }
  return {};
}

Endpoints::Endpoints(ClusterOptions options, size_t first)
    : options_(std::move(options)), turn_(first % options_.etcd.size()) {}

Endpoints::~Endpoints() = default;

Endpoints::Connection Endpoints::connect(size_t turn) const {
  Connection client = client_for(options_.etcd[turn % options_.etcd.size()], options_);
  if (!options_.etcd_ca_file.empty()) client->set_ca_cert_path(options_.etcd_ca_file);
  client->set_keep_alive(true);
  client->set_tcp_nodelay(true);
  client->set_connection_timeout(kConnectTimeout);
  client->set_write_timeout(kConnectTimeout);
  return client;
}

Result<json> Endpoints::post(const std::string& path, const json& body, Timeouts timeouts) {
  Result<std::string> current = token("");
  LH_TRY(current);
  Result<json> reply = exchange(path, body, *current, timeouts);
  if (reply.ok() || !token_is_stale(reply.error())) return reply;
  current = token(*current);
  LH_TRY(current);
  return exchange(path, body, *current, timeouts);
}

Result<json> Endpoints::exchange(const std::string& path, const json& body,
                                 const std::string& token, Timeouts timeouts) {
  Connection client;
  size_t turn = 0;
  {
    const Lock lock(mutex_);
    turn = turn_;
    if (!idle_.empty()) {
      client = std::move(idle_.back());
      idle_.pop_back();
    }
  }
  if (!client) client = connect(turn);
  client->set_connection_timeout(timeouts.connect);
  client->set_read_timeout(timeouts.reply);
  const std::string text = body.dump(-1, ' ', false, json::error_handler_t::replace);
  const httplib::Result response =
      client->Post(path, headers_with(token), text, "application/json");
  Result<json> reply = interpret(options_.etcd[turn % options_.etcd.size()], response);
  // A member that says that a lease or a token has ended is in good health.
  if (!reply.ok() && !token_is_stale(reply.error()) &&
      !mentions(reply.error().message, {"lease not found"})) {
    give_up_on(turn);
  }
  const Lock lock(mutex_);
  if (turn == turn_) idle_.push_back(std::move(client));
  return reply;
}

void Endpoints::give_up_on(size_t turn) {
  {
    const Lock lock(mutex_);
    if (turn != turn_) return;
    ++turn_;
    idle_.clear();
  }
  end_stream();
}

Result<std::string> Endpoints::token(const std::string& rejected) {
  const Lock lock(token_mutex_);
  if (options_.etcd_user.empty() || (!token_.empty() && token_ != rejected)) return token_;
  const json login{{"name", options_.etcd_user}, {"password", options_.etcd_password}};
  const Result<json> reply =
      exchange("/v3/auth/authenticate", login, "", {kConnectTimeout, kLoginTimeout});
  LH_TRY(reply);
  return token_ = reply->value("token", "");
}

void Endpoints::stream(const std::string& path, const json& body,
                       const std::function<bool()>& received) {
  httplib::Request request;
  std::shared_ptr<httplib::Client> client;
  {
    const Lock lock(token_mutex_);
    request.headers = headers_with(token_);
  }
  {
    const Lock lock(mutex_);
    client = streaming_ = connect(turn_);
  }
  request.method = "POST";
  request.path = path;
  request.body = body.dump();
  request.content_receiver = [&](const char* data, size_t size, uint64_t, uint64_t) {
    if (!received()) return false;
    const Lock lock(mutex_);
    return client == streaming_ && !mentions({data, size}, {"\"canceled\":true"});
  };
  client->set_read_timeout(kStreamIdleTimeout);
  client->send(request);
}

void Endpoints::end_stream() {
  std::shared_ptr<httplib::Client> client;
  {
    const Lock lock(mutex_);
    client = std::move(streaming_);
  }
  if (client) client->stop();
}

}  // namespace leasehold::control
