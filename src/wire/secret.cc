#include "wire/secret.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <sodium.h>
#include <sys/socket.h>

#include <algorithm>
#include <fstream>

#include "base/error.h"
#include "base/random.h"

namespace leasehold::wire {
namespace {

// A proof's text begins with a side, which is 0 or 1.
constexpr uint8_t kTlsLabel = 2;
constexpr uint8_t kJobLabel = 3;
constexpr uint8_t kLifelineLabel = 4;
constexpr std::string_view kJobSecretTag = "leasehold-job-";

template <typename... Fields>
Proof hmac(std::string_view secret, const Fields&... fields) {
  start_sodium();
  const std::string key(secret);
  std::string text;
  Encoder{text}(fields...);
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, reinterpret_cast<const unsigned char*>(key.data()),
                              key.size());
  crypto_auth_hmacsha256_update(&state, reinterpret_cast<const unsigned char*>(text.data()),
                                text.size());
  Proof proof;
  crypto_auth_hmacsha256_final(&state, proof.data());
  return proof;
}

}  // namespace

Result<> check_secret(std::string_view secret) {
  if (secret.empty() || secret.size() >= kMinSecret) return {};
  return fail(Errc::kInvalidArgument,
              "the secret must be {} bytes or more; make one with `openssl rand -hex 32`",
              kMinSecret);
}

Result<std::string> read_secret_file(const std::string& path) {
  std::string secret(4 * kKiB + 1, '\0');
  std::ifstream file(path);
  const std::streamsize size = file.read(secret.data(), std::ssize(secret)).gcount();
  if (!file.is_open() || file.bad())
    return fail(Errc::kInvalidArgument, "cannot read the secret file {}: {}", path, errno_text());
  if (size == std::ssize(secret))
    return fail(Errc::kInvalidArgument, "the secret file {} is over 4 KiB", path);
  secret.resize(size);
  absl::StripAsciiWhitespace(&secret);
  if (secret.empty()) return fail(Errc::kInvalidArgument, "the secret file {} is empty", path);
  return secret;
}

std::string job_secret(std::string_view cluster_secret, const JobTicket& job) {
  return std::string(kJobSecretTag) +
         absl::BytesToHexString(encode(job) + encode(hmac(cluster_secret, kJobLabel, job)));
}

JobTicket ticket_in(std::string_view secret) {
  if (!secret.starts_with(kJobSecretTag)) return {};
  const std::string digits(secret.substr(kJobSecretTag.size()));
  if (!std::ranges::all_of(digits, absl::ascii_isxdigit)) return {};
  const std::string bytes = absl::HexStringToBytes(digits);
  JobTicket job;
  Proof proof;
  Decoder decoder(bytes);
  decoder(job, proof);
  return decoder.finished() ? job : JobTicket{};
}

Medium medium_of(const Fd& socket) {
  int domain = 0;
  socklen_t length = sizeof domain;
  getsockopt(socket.get(), SOL_SOCKET, SO_DOMAIN, &domain, &length);
  return domain == AF_UNIX ? Medium::kLocal : Medium::kTcp;
}

Proof prove(std::string_view secret, Medium medium, const Challenge& challenge, Hello hello) {
  hello.proof = {};
  return hmac(secret, Side::kClient, medium, challenge, hello);
}

Proof prove(std::string_view secret, Medium medium, const Challenge& challenge, const Hello& hello,
            Welcome welcome) {
  welcome.proof = {};
  return hmac(secret, Side::kNode, medium, challenge, hello, welcome);
}

bool same_proof(const Proof& a, const Proof& b) {
  return crypto_verify_32(a.data(), b.data()) == 0;
}

Proof lifeline_key(std::string_view secret, uint64_t nonce) {
  return hmac(secret, kLifelineLabel, nonce);
}

std::unique_ptr<Tls> tls_for(Side own, std::string_view secret, const Challenge& challenge,
                             const Hello& hello) {
  return std::make_unique<Tls>(own, hmac(secret, kTlsLabel, challenge, hello));
}

}  // namespace leasehold::wire
