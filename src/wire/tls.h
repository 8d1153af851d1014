// One end of a TLS 1.3 session with a pre-shared key, on a TCP socket. It never blocks.
//
// Invariant: poll() on the socket tells of all that is pending here. The last byte of a record
// stays in the socket until its text has been taken, and the last byte of its text counts as unsent
// until the record has left.
#pragma once

#include <sys/uio.h>

#include <array>
#include <memory>
#include <optional>
#include <string>

#include "leasehold/result.h"
#include "leasehold/types.h"
#include "wire/rings.h"

struct ssl_st;

namespace leasehold::wire {

class Tls {
 public:
  using Key = std::array<uint8_t, 32>;
  static constexpr uint64_t kRecordsForAKey = 1 << 16;  // At most 1 GiB.

  Tls(Side own, const Key& key) : own_(own), key_(key) {}
  Tls(const Tls&) = delete;
  Tls& operator=(const Tls&) = delete;
  ~Tls();

  // Takes all of `received`, and appends what to send. True once both ends have proved the key.
  Result<bool> shake_hands(Bytes received, std::string& to_send);
  std::string records_of(std::string_view text);  // For a caller that sends them itself.

  // These give nothing once the stream has ended, or a record has proved false.
  // Bytes that were offered and not taken must be offered again.
  std::optional<size_t> send(int socket, std::span<const iovec> parts);
  std::optional<size_t> receive(int socket, std::span<const iovec> parts);
  void trim();

 private:
  class Library;
  class Cursor;

  bool encrypt(Bytes text);
  bool encrypt_some(Cursor& from);
  bool decrypt(Cursor& to);
  std::optional<bool> receive_some(int socket, Cursor& to);

  Side own_;
  Key key_;
  ssl_st* ssl_ = nullptr;
  Bytes in_;         // For OpenSSL to read, during one call.
  std::string out_;  // What it has written.
  size_t out_sent_ = 0;
  uint64_t records_ = 0;
  size_t held_ = 0;  // 1 while the socket keeps a byte that OpenSSL has had.
  bool has_ended_ = false;
};

}  // namespace leasehold::wire
