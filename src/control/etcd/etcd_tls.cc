#include "control/etcd/etcd_tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>

#include "base/error.h"
#include "wire/socket.h"

namespace leasehold::control {
namespace {

constexpr Duration kProbeTime = 1s;

using TlsContext = std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)>;

const char* last_reason() {
  const auto code = ERR_peek_error();
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "it cannot be read";
}

Result<TlsContext> load(const ClusterOptions& options) {
  ERR_clear_error();
  TlsContext context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return 0; });
  if (options.etcd_ca_file.empty()) {
    SSL_CTX_set_default_verify_paths(context.get());
  } else if (SSL_CTX_load_verify_file(context.get(), options.etcd_ca_file.c_str()) != 1) {
    return fail(Errc::kInvalidArgument, "cannot load the certificates in {}: {}",
                options.etcd_ca_file, last_reason());
  }
  if (!options.etcd_cert_file.empty() &&
      (SSL_CTX_use_certificate_chain_file(context.get(), options.etcd_cert_file.c_str()) != 1 ||
       SSL_CTX_use_PrivateKey_file(context.get(), options.etcd_key_file.c_str(),
                                   SSL_FILETYPE_PEM) != 1 ||
       SSL_CTX_check_private_key(context.get()) != 1)) {
    return fail(Errc::kInvalidArgument, "cannot load the certificate {} with the key {}: {}",
                options.etcd_cert_file, options.etcd_key_file, last_reason());
  }
  return context;
}

// In TLS 1.3 a server judges the client's certificate after the client has finished, so this reads.
void shake_hands(SSL* session, const Fd& socket, Time deadline) {
  ERR_clear_error();
  SSL_set_fd(session, socket.get());
  SSL_set_connect_state(session);
  char byte = 0;
  while (SSL_get_error(session, SSL_read(session, &byte, 1)) == SSL_ERROR_WANT_READ &&
         wire::await(socket, POLLIN, deadline).ok()) {
  }
}

bool speaks_http(const std::string& address, Time deadline) {
  const Result<Fd> socket = wire::connect_tcp(address, deadline);
  std::string reply(5, ' ');
  std::vector<Fd> files;
  return socket.ok() && wire::send_all(*socket, "GET /version HTTP/1.0\r\n\r\n", deadline).ok() &&
         wire::receive_all(*socket, std::as_writable_bytes(std::span(reply)), deadline, files)
             .ok() &&
         reply == "HTTP/";
}

}  // namespace

Result<> check_tls_files(const ClusterOptions& options) {
  LH_TRY(load(options));
  return {};
}

Result<> probe_tls(const ClusterOptions& options, const std::string& address, bool secure) {
  const Time deadline = boot_time() + kProbeTime;
  const Result<TlsContext> context = load(options);
  const Result<Fd> socket = wire::connect_tcp(address, deadline);
  if (!context.ok() || !socket.ok()) return {};
  const std::unique_ptr<SSL, decltype(&SSL_free)> session(SSL_new(context->get()), SSL_free);
  const std::string host = wire::HostPort::parse(address)->host;
  SSL_set1_host(session.get(), host.c_str());
  SSL_set_tlsext_host_name(session.get(), host.c_str());
  shake_hands(session.get(), *socket, deadline);

  constexpr Errc kWrong = Errc::kUnauthorized;
  const int reason = ERR_GET_REASON(ERR_peek_error());
  const bool speaks_tls = SSL_get0_peer_certificate(session.get()) != nullptr;
  if (!secure)
    return speaks_tls ? fail(kWrong, "{} speaks TLS; use https://", address) : Result<>();
  if (!speaks_tls && speaks_http(address, deadline))
    return fail(kWrong, "{} does not speak TLS; use http://", address);
  if (const auto verdict = SSL_get_verify_result(session.get()); verdict != X509_V_OK) {
    return fail(kWrong, "cannot verify the certificate of {}: {}", address,
                X509_verify_cert_error_string(verdict));
  }
  if (!speaks_tls || reason < SSL_AD_REASON_OFFSET) return {};  // No alert came.
  if (options.etcd_cert_file.empty())
    return fail(kWrong, "{} asks for a client certificate; give --etcd-cert-file", address);
  return fail(kWrong,
              "{} rejects the certificate {} ({}); it must be current, allow clientAuth, "
              "and be signed by etcd's --trusted-ca-file",
              address, options.etcd_cert_file, last_reason());
}

}  // namespace leasehold::control
