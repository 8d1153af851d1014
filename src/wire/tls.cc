#include "wire/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <pthread.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/error.h"
#include "wire/socket.h"

namespace leasehold::wire {
namespace {

constexpr size_t kRecordText = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kLongestRecord = kRecordText + 256;
constexpr size_t kRecordsInACall = 4;

// A session takes OpenSSL's global locks as it begins and ends. A forked child must not inherit one
// that is held, and OpenSSL frees them as the process exits. So forks and exits wait for this.
class UsingGlobals {
 public:
  UsingGlobals() { pthread_rwlock_rdlock(&lock); }
  UsingGlobals(const UsingGlobals&) = delete;
  UsingGlobals& operator=(const UsingGlobals&) = delete;
  ~UsingGlobals() { pthread_rwlock_unlock(&lock); }
  explicit operator bool() const { return !exiting; }

  static void end() {
    pthread_rwlock_wrlock(&lock);
    exiting = true;
    pthread_rwlock_unlock(&lock);
  }

 private:
  static constexpr pthread_rwlock_t kUnlocked = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
  static inline pthread_rwlock_t lock = kUnlocked;
  static inline bool exiting = false;
  [[maybe_unused]] static inline const int kHoldsForks =
      pthread_atfork([] { pthread_rwlock_wrlock(&lock); }, [] { pthread_rwlock_unlock(&lock); },
                     [] { lock = kUnlocked; });
};

Error tls_failure() {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return fail(Errc::kUnavailable, "the TLS handshake failed: {}",
              reason != nullptr ? reason : "the other end did not prove the key");
}

}  // namespace

// OpenSSL, set up apart from whatever else in the process uses it.
class Tls::Library {
 public:
  static SSL* open(Tls& tls) {
    static const Library library;  // It has no destructor, since threads may outlive main().
    SSL* ssl = SSL_new(library.context_);
    BIO* buffers = ssl != nullptr ? BIO_new(library.buffers_) : nullptr;
    if (buffers == nullptr) {
      SSL_free(ssl);
      return nullptr;
    }
    BIO_set_data(buffers, &tls);
    SSL_set_bio(ssl, buffers, buffers);
    // No certificate is trusted, so a client refuses a node that offers one in place of the key.
    if (tls.own_ == Side::kClient) SSL_set_verify(ssl, SSL_VERIFY_PEER, nullptr);
    tls.own_ == Side::kClient ? SSL_set_connect_state(ssl) : SSL_set_accept_state(ssl);
    return ssl;
  }

 private:
  Library() {
    BIO_meth_set_read_ex(buffers_, read);
    BIO_meth_set_write_ex(buffers_, write);
    BIO_meth_set_ctrl(buffers_, [](BIO*, int command, auto number, void*) -> decltype(number) {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    if (context_ == nullptr) return;
    (void)std::atexit(UsingGlobals::end);  // It runs before OpenSSL's, which is registered by now.
    SSL_CTX_set_min_proto_version(context_, TLS1_3_VERSION);
    SSL_CTX_set_ciphersuites(context_, "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set_num_tickets(context_, 0);
    SSL_CTX_set_session_cache_mode(context_, SSL_SESS_CACHE_OFF);
    SSL_CTX_set_mode(context_, SSL_MODE_RELEASE_BUFFERS);
    SSL_CTX_set_psk_server_callback(context_, give_key);
    SSL_CTX_set_psk_client_callback(context_, [](SSL* ssl, const char*, char* name, unsigned room,
                                                 unsigned char* key, unsigned most) {
      (void)std::snprintf(name, room, "leasehold");
      return give_key(ssl, name, key, most);
    });
  }

  static Tls& owner(BIO* buffers) { return *static_cast<Tls*>(BIO_get_data(buffers)); }

  static unsigned give_key(SSL* ssl, const char* /*name*/, unsigned char* to, unsigned /*most*/) {
    return std::ranges::copy(owner(SSL_get_rbio(ssl)).key_, to).out - to;
  }

  static int read(BIO* buffers, char* to, size_t most, size_t* size) {
    Bytes& in = owner(buffers).in_;
    *size = as_text(in).copy(to, most);
    in = in.subspan(*size);
    *size == 0 ? BIO_set_retry_read(buffers) : BIO_clear_retry_flags(buffers);
    return *size == 0 ? 0 : 1;
  }

  static int write(BIO* buffers, const char* from, size_t size, size_t* written) {
    owner(buffers).out_.append(from, *written = size);
    return 1;
  }

  SSL_CTX* context_ = SSL_CTX_new_ex(OSSL_LIB_CTX_new(), nullptr, TLS_method());
  BIO_METHOD* buffers_ = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "leasehold");
};

// A place in a list of buffers.
class Tls::Cursor {
 public:
  explicit Cursor(std::span<const iovec> parts) : parts_(parts) {
    for (const iovec& part : parts) left_ += part.iov_len;
  }

  size_t left() const { return left_; }
  // The next bytes that lie together. Some must be left.
  MutableBytes run() {
    for (; offset_ == parts_.front().iov_len; offset_ = 0) parts_ = parts_.subspan(1);
    const iovec& part = parts_.front();
    return {static_cast<std::byte*>(part.iov_base) + offset_, part.iov_len - offset_};
  }
  MutableBytes pass(size_t most) {
    const MutableBytes passed = run().first(std::min(most, run().size()));
    offset_ += passed.size();
    left_ -= passed.size();
    return passed;
  }

 private:
  std::span<const iovec> parts_;
  size_t offset_ = 0;
  size_t left_ = 0;
};

Tls::~Tls() {
  if (const UsingGlobals usable; usable) SSL_free(ssl_);
}

Result<bool> Tls::shake_hands(Bytes received, std::string& to_send) {
  const UsingGlobals usable;
  if (!usable) return Error{Errc::kUnavailable, "the process is exiting"};
  if (ssl_ == nullptr) ssl_ = Library::open(*this);
  if (ssl_ == nullptr) return tls_failure();
  in_ = received;
  const int result = SSL_do_handshake(ssl_);
  const bool took_all = std::exchange(in_, {}).empty();
  to_send += std::exchange(out_, {});
  if (result == 1 && took_all && SSL_session_reused(ssl_) == 1) return true;
  if (SSL_get_error(ssl_, result) == SSL_ERROR_WANT_READ) return false;
  return tls_failure();
}

bool Tls::encrypt(Bytes text) {
  if (++records_ % kRecordsForAKey == 0) {
    const UsingGlobals usable;
    if (!usable || SSL_key_update(ssl_, SSL_KEY_UPDATE_NOT_REQUESTED) != 1 ||
        SSL_do_handshake(ssl_) != 1)
      return false;
  }
  size_t taken = 0;
  return SSL_write_ex(ssl_, text.data(), text.size(), &taken) == 1;
}

std::string Tls::records_of(std::string_view text) {
  return encrypt(as_bytes(text)) ? std::exchange(out_, {}) : "";
}

// The text is copied first. Small parts then share a record, and the arena's bytes may change.
bool Tls::encrypt_some(Cursor& from) {
  const auto text = std::make_unique_for_overwrite<std::byte[]>(std::min(from.left(), kRecordText));
  for (size_t records = 0; records < kRecordsInACall && from.left() > 0; ++records) {
    const size_t size = std::min(from.left(), kRecordText);
    for (size_t filled = 0; filled < size;) {
      const Bytes run = from.pass(size - filled);
      std::memcpy(&text[std::exchange(filled, filled + run.size())], run.data(), run.size());
    }
    if (!encrypt({text.get(), size})) return false;
  }
  return true;
}

std::optional<size_t> Tls::send(int socket, std::span<const iovec> parts) {
  Cursor from(parts);
  const size_t offered = from.left();
  while (from.left() > 0) {
    if (!out_.empty()) {
      from.pass(1);
    } else if (!encrypt_some(from)) {
      ERR_clear_error();
      return std::nullopt;
    }
    const auto sent = transferred(
        ::send(socket, &out_[out_sent_], out_.size() - out_sent_, MSG_DONTWAIT | MSG_NOSIGNAL));
    if (!sent) return std::nullopt;
    out_sent_ += *sent;
    if (out_sent_ < out_.size()) return offered - from.left() - 1;
    out_.clear();
    out_sent_ = 0;
  }
  return offered;
}

// Until `to` is full or `in_` is spent. False if a record is false, or ends the session.
bool Tls::decrypt(Cursor& to) {
  while (to.left() > 0 && (!in_.empty() || SSL_pending(ssl_) > 0)) {
    size_t size = 0;
    if (SSL_read_ex(ssl_, to.run().data(), to.run().size(), &size) != 1)
      return SSL_want_read(ssl_) && in_.empty();
    to.pass(size);
  }
  return true;
}

// Looks at what has come, and then drops from the socket what it has used. Gives whether there may
// be more.
std::optional<bool> Tls::receive_some(int socket, Cursor& to) {
  const size_t most = std::min(to.left() + kLongestRecord, kRecordsInACall * kLongestRecord);
  const auto records = std::make_unique_for_overwrite<std::byte[]>(most);
  const auto seen = transferred(recv(socket, records.get(), most, MSG_DONTWAIT | MSG_PEEK));
  if (!seen) return std::nullopt;
  if (*seen == 0) return false;
  in_ = Bytes(records.get(), *seen).subspan(held_);
  const bool sound = decrypt(to);
  const size_t used = *seen - std::exchange(in_, {}).size();
  if (!sound) {
    ERR_clear_error();
    return std::nullopt;
  }
  held_ = SSL_pending(ssl_) > 0 ? 1 : 0;
  const auto spent = static_cast<ssize_t>(used - held_);
  if (spent > 0 && recv(socket, records.get(), spent, MSG_DONTWAIT | MSG_TRUNC) != spent)
    return std::nullopt;
  return *seen == most;
}

std::optional<size_t> Tls::receive(int socket, std::span<const iovec> parts) {
  Cursor to(parts);
  const size_t wanted = to.left();
  for (std::optional<bool> more = true; more == true && to.left() > 0 && !has_ended_;) {
    more = receive_some(socket, to);
    has_ended_ = !more;
  }
  if (!has_ended_) return wanted - to.left();
  shutdown(socket, SHUT_RD);  // So that poll() tells of it too.
  return to.left() < wanted ? std::optional(wanted - to.left()) : std::nullopt;
}

void Tls::trim() {
  if (out_.empty()) out_.shrink_to_fit();
}

}  // namespace leasehold::wire
