#include "control/etcd/etcd_endpoints.h"

#include <absl/strings/strip.h>
#include <etcd.grpc.pb.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <sstream>

#include "base/error.h"
#include "base/units.h"
#include "control/etcd/etcd_client.h"
#include "control/etcd/etcd_tls.h"
#include "control/timing.h"
#include "wire/socket.h"

namespace leasehold::control {
namespace {

using grpc::StatusCode;

constexpr Duration kLoginTimeout = 2500ms;  // etcd hashes the password, slowly on purpose.
// It goes on hashing for a login that has been given up, so each that times out quadruples the
// limit.
constexpr int kMostLateLogins = 2;
constexpr Duration kTokenDoubt = 2s;
// TCP tries a silent connection ever more rarely, so after a cut a new one is through sooner.
constexpr Duration kLongestSilence = 1s;
constexpr size_t kMaxQuotedReply = 200;

Time steady_time() { return std::chrono::steady_clock::now().time_since_epoch(); }

bool is_secure(std::string_view url) { return url.starts_with("https://"); }

std::string address_in(const std::string& url) {
  return std::string(absl::StripSuffix(url.substr(url.find("//") + 2), "/"));
}

bool is_url(const std::string& url) {
  if (!is_secure(url) && !url.starts_with("http://")) return false;
  const Result<wire::HostPort> parsed = wire::HostPort::parse(address_in(url));
  return parsed.ok() && parsed->port != 0 && url.find_first_of("?#@+ ") == std::string::npos;
}

// A file that cannot be read fails the connection. For an empty text, gRPC would use its defaults.
std::string text_of(const std::string& path) {
  std::ostringstream text;
  return path.empty() || text << std::ifstream(path).rdbuf() ? text.str() : "unreadable";
}

// The files are read each time, so a renewed certificate needs no restart.
Endpoints::Channel connect(const std::string& url, const ClusterOptions& options) {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL,
                   1);  // Or it would reuse a silent connection.
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, kRetryPeriod / 1ms);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, kRetryPeriod / 1ms);
  return grpc::CreateCustomChannel(
      "dns:///" + address_in(url),
      is_secure(url)
          ? grpc::SslCredentials({text_of(options.etcd_ca_file), text_of(options.etcd_key_file),
                                  text_of(options.etcd_cert_file)})
          : grpc::InsecureChannelCredentials(),
      arguments);
}

// A member that says that a lease or a token has ended, or that etcd is full, is in good health.
bool is_answer(StatusCode code) {
  return code == StatusCode::OK || code == StatusCode::NOT_FOUND ||
         code == StatusCode::UNAUTHENTICATED || code == StatusCode::RESOURCE_EXHAUSTED;
}

// Versions of etcd differ in the code that they give a token from before a change of roles.
// A call with none is judged by the name in its certificate, which may have no rights.
bool may_blame_token(StatusCode code, const std::string& token) {
  return code == StatusCode::UNAUTHENTICATED || code == StatusCode::INVALID_ARGUMENT ||
         code == StatusCode::UNKNOWN || (token.empty() && code == StatusCode::PERMISSION_DENIED);
}

}  // namespace

Result<> check_each_etcd_option(const ClusterOptions& options) {
  for (const auto* file :
       {&options.etcd_ca_file, &options.etcd_cert_file, &options.etcd_key_file}) {
    if (!file->empty() && access(file->c_str(), R_OK) != 0)
      return fail(Errc::kInvalidArgument, "cannot read {}: {}", *file, errno_text());
  }
  const auto bad = std::ranges::find_if_not(options.etcd, is_url);
  if (bad == options.etcd.end()) return {};
  return fail(Errc::kInvalidArgument, "the etcd URL \"{}\" is not of the form http[s]://HOST:PORT",
              printable(*bad));
}

Result<> check_etcd_options(const ClusterOptions& options) {
  constexpr Errc kBad = Errc::kInvalidArgument;
  if (options.etcd.empty()) return fail(kBad, "a cluster needs at least one etcd URL");
  if (options.etcd_cert_file.empty() != options.etcd_key_file.empty()) {
    return fail(kBad, "a client certificate for etcd needs both its file and its key's");
  }
  if (options.etcd_user.empty() && !options.etcd_password.empty()) {
    return fail(kBad, "a password for etcd needs a user");
  }
  if ((options.etcd_ca_file + options.etcd_cert_file).empty()) return {};
  const auto plain = std::ranges::find_if_not(options.etcd, is_secure);
  if (plain == options.etcd.end()) return check_tls_files(options);
  return fail(kBad, "certificates are given for etcd, but {} is not https", *plain);
}

// A channel holds both the library and its event engine, and dials nothing until it has a call.
// The pointer must stay in memory, or the channel counts as a leak.
void keep_grpc_running() {
  [[gnu::used]] static const auto* const idle = new Endpoints::Channel(
      grpc::CreateChannel("unix:/dev/null", grpc::InsecureChannelCredentials()));
}

Endpoints::Endpoints(ClusterOptions options, size_t first)
    : options_(std::move(options)), members_(options_.etcd.size()), turn_(first % members_.size()) {
  // gRPC's threads outlive static objects, so this reference is never dropped.
  static const auto* const logger = new std::shared_ptr(spdlog::default_logger());
  gpr_set_log_function(
      [](gpr_log_func_args* line) { (*logger)->debug("gRPC: {}", line->message); });
}

Result<size_t> Endpoints::call(Duration timeout, const Rpc& rpc) {
  const Result<std::string> current = token();
  LH_TRY(current);
  const Attempt made = attempt(timeout, *current, rpc);
  note(made);
  if (made.status.ok()) return made.turn % urls();
  if (may_blame_token(made.status.error_code(), *current) ||
      (!current->empty() && made.status.error_code() == StatusCode::DEADLINE_EXCEEDED &&
       answers_only_without_token(timeout)))
    forget_token(*current);
  return explain(made, !options_.etcd_user.empty());
}

// A simple token names an index in the log of the etcd that gave it. One that has lost its data
// waits to reach that index before it judges the token. A call with no token it answers at once.
bool Endpoints::answers_only_without_token(Duration timeout) {
  {
    const Lock lock(mutex_);
    if (boot_time() - token_trusted_at_ < kTokenDoubt) return false;
    token_trusted_at_ = boot_time();
  }
  const Attempt made = attempt(timeout, "", [](const Channel& channel, auto& context) {
    etcdserverpb::RangeRequest request;
    request.set_key("/");
    etcdserverpb::RangeResponse reply;
    return etcdserverpb::KV::Stub(channel).Range(&context, request, &reply);
  });
  const StatusCode code = made.status.error_code();
  return may_blame_token(code, "") || code == StatusCode::OK;
}

// Another etcd does not know the token in use.
bool Endpoints::call_at(size_t url, Duration timeout, const Rpc& rpc) {
  const Result<std::string> current = token();
  if (!current.ok()) return false;
  Attempt made = attempt(timeout, *current, rpc, url);
  if (!options_.etcd_user.empty() && may_blame_token(made.status.error_code(), *current)) {
    std::string own;
    if (log_in(own, url).status.ok()) made = attempt(timeout, own, rpc, url);
  }
  if (made.status.ok()) return true;
  if (!is_answer(made.status.error_code())) note(made);
  const Lock lock(mutex_);
  if (url != turn_ % urls()) members_[url].channel.reset();
  return false;
}

size_t Endpoints::url_in_use() {
  const Lock lock(mutex_);
  return turn_ % urls();
}

void Endpoints::turn_to(size_t url) {
  const Lock lock(mutex_);
  turn_ += urls() - turn_ % urls() + url;
  if (stream_ != nullptr) stream_->TryCancel();
}

void Endpoints::note_term(uint64_t term) {
  const Lock lock(mutex_);
  if (const uint64_t last = std::exchange(term_, term); last != 0 && term > last)
    give_up([](const Call& /*call*/) { return true; });
}

void Endpoints::give_up_on_silent_members(Time answered_call) {
  std::vector<bool> silent(urls());
  for (size_t url = 0; url < urls(); ++url)
    silent[url] =
        url != turn_ % urls() && boot_time() - members_[url].answered_at > kLongestSilence;
  give_up([&](const Call& call) { return call.began < answered_call && silent[*call.url_in_use]; });
}

void Endpoints::give_up(const std::function<bool(const Call&)>& is_hopeless) {
  for (auto& [context, call] : calls_) {
    if (context == stream_ || !call.url_in_use || !is_hopeless(call)) continue;
    call.is_given_up = true;
    context->TryCancel();
  }
}

void Endpoints::stream(const Rpc& rpc) {
  if (const Result<std::string> current = token(); current.ok()) attempt(kNever, *current, rpc);
}

Endpoints::Attempt Endpoints::attempt(Duration timeout, const std::string& token, const Rpc& rpc,
                                      std::optional<size_t> url) {
  grpc::ClientContext context;
  const Time deadline = timeout == kNever ? kNever : steady_time() + timeout;
  if (timeout != kNever) {
    context.set_deadline(gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                                      gpr_time_from_nanos(timeout.count(), GPR_TIMESPAN)));
  }
  // A member that is cut off from its leader then fails at once, and ends its watches.
  context.AddMetadata("hasleader", "true");
  if (!token.empty()) context.AddMetadata("token", token);
  Attempt made;
  Channel channel;
  {
    const Lock lock(mutex_);
    if (closed_) return {grpc::Status::CANCELLED};
    made.turn = !url || *url == turn_ % urls() ? turn_ : *url;
    Member& member = members_[made.turn % members_.size()];
    if (!member.channel)
      member = {connect(url_of(made.turn), options_), boot_time(), member.answered_at};
    channel = member.channel;
    calls_[&context] = {steady_time(), deadline,
                        url ? std::nullopt : std::optional(turn_ % urls())};
    if (timeout == kNever) stream_ = &context;
  }
  made.status = rpc(channel, context);
  if (made.status.error_code() == StatusCode::CANCELLED && steady_time() >= deadline)
    made.status = {StatusCode::DEADLINE_EXCEEDED, "Deadline Exceeded"};
  const Lock lock(mutex_);
  const Call call = calls_.extract(&context).mapped();
  if (call.is_given_up && made.status.error_code() == StatusCode::CANCELLED)
    made.status = {StatusCode::CANCELLED, "no answer, though a later call had one"};
  made.is_excused = call.is_given_up || made.status.error_message() == "etcdserver: leader changed";
  if (made.status.ok() && call.url_in_use == turn_ % urls()) give_up_on_silent_members(call.began);
  if (stream_ == &context) stream_ = nullptr;
  return made;
}

// gRPC's own timers sleep by the wall clock, which may step back.
void Endpoints::cancel_overdue(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    std::this_thread::sleep_for(2 * kTick);
    const Lock lock(mutex_);
    for (const auto& [context, call] : calls_) {
      if (steady_time() >= call.deadline) context->TryCancel();
    }
  }
}

void Endpoints::note(const Attempt& attempt) {
  const Lock lock(mutex_);
  Member& member = members_[attempt.turn % members_.size()];
  if (is_answer(attempt.status.error_code())) {
    answered_ = true;
    token_trusted_at_ = member.heard_at = member.answered_at = boot_time();
    return;
  }
  if (attempt.turn != turn_ || attempt.is_excused) return;
  ++turn_;
  if (boot_time() - member.heard_at > kLongestSilence) member.channel.reset();
  if (stream_ != nullptr) stream_->TryCancel();
}

Error Endpoints::explain(const Attempt& attempt, bool logged_in) {
  const std::string& url = url_of(attempt.turn);
  Errc code = Errc::kUnavailable;
  switch (attempt.status.error_code()) {
    case StatusCode::RESOURCE_EXHAUSTED:
      code = Errc::kFull;
      break;
    case StatusCode::INVALID_ARGUMENT:
    case StatusCode::FAILED_PRECONDITION:
      if (!logged_in) code = Errc::kUnauthorized;
      break;
    case StatusCode::PERMISSION_DENIED:
      code = Errc::kUnauthorized;
      break;
    case StatusCode::UNIMPLEMENTED:
      return fail(Errc::kInvalidArgument, "{} does not serve etcd's v3 API", url);
    case StatusCode::UNAVAILABLE:
      if (!answered_) LH_TRY(probe_tls(options_, address_in(url), is_secure(url)));
      break;
    default:
      break;
  }
  return fail(code, "{}: {}", url,
              printable(attempt.status.error_message().substr(0, kMaxQuotedReply)));
}

Endpoints::Attempt Endpoints::log_in(std::string& token, std::optional<size_t> url) {
  etcdserverpb::LoginRequest request;
  request.set_name(options_.etcd_user);
  request.set_password(options_.etcd_password);
  etcdserverpb::LoginResponse reply;
  const auto authenticate = [&](const Channel& channel, auto& context) {
    return etcdserverpb::Auth::Stub(channel).Authenticate(&context, request, &reply);
  };
  Attempt made = attempt(kLoginTimeout * (1 << 2 * late_logins_), "", authenticate, url);
  const bool late = made.status.error_code() == StatusCode::DEADLINE_EXCEEDED;
  late_logins_ = late ? std::min(late_logins_ + 1, kMostLateLogins) : 0;
  token = reply.token();
  // An etcd that has lost its data has no users. No token is then sent, until it asks for one.
  if (made.status.error_message() == "etcdserver: authentication is not enabled")
    made.status = grpc::Status::OK;
  return made;
}

Result<std::string> Endpoints::token() {
  const Lock lock(token_mutex_);
  if (options_.etcd_user.empty() || token_) return token_.value_or("");
  std::string given;
  const Attempt made = log_in(given, std::nullopt);
  note(made);
  if (!made.status.ok()) return explain(made, false);
  token_ = given;
  return given;
}

void Endpoints::forget_token(const std::string& rejected) {
  const Lock lock(token_mutex_);
  if (token_ == rejected) token_.reset();
}

void Endpoints::end_stream() {
  const Lock lock(mutex_);
  if (stream_ != nullptr) stream_->TryCancel();
}

void Endpoints::close() {
  const Lock lock(mutex_);
  closed_ = true;
  for (const auto& [context, call] : calls_) context->TryCancel();
}

}  // namespace leasehold::control

#ifdef __SANITIZE_THREAD__
// gRPC is not built with the sanitizer, which therefore cannot see its locks.
extern "C" const char* __tsan_default_suppressions() {
  return "race:grpc\nrace:libabsl\n"
         "called_from_lib:libgrpc.so\n"
         "called_from_lib:libgrpc++.so\n"
         "called_from_lib:libgpr.so\n"
         "called_from_lib:libupb.so\n"
         "called_from_lib:libssl.so\n"
         "called_from_lib:libcrypto.so\n"
         "called_from_lib:libprotobuf.so\n"
         "called_from_lib:libabsl_status.so\n"
         "called_from_lib:libabsl_statusor.so\n"
         "called_from_lib:libabsl_strings.so\n"
         "called_from_lib:libabsl_cord.so\n"
         "called_from_lib:libabsl_time.so\n"
         "called_from_lib:libabsl_time_zone.so\n"
         "called_from_lib:libabsl_synchronization.so\n"
         "called_from_lib:libabsl_graphcycles_internal.so\n"
         "called_from_lib:libabsl_str_format_internal.so\n"
         "called_from_lib:libabsl_raw_hash_set.so\n";
}
#endif
