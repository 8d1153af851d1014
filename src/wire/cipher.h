// Encrypts and signs what a TCP connection carries after its handshake, as records of
// `u32 size, ciphertext, tag`. It never blocks.
//
// Invariant: poll() on the socket tells of all that is pending here. The last byte of a record
// stays in the socket until its text has been taken, and the last byte of its text counts as unsent
// until the record has left.
#pragma once

#include <sys/uio.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace leasehold::wire {

// Its methods give nothing once the stream has ended, or a record has proved false.
class Cipher {
 public:
  using Key = std::array<uint8_t, 32>;
  static constexpr size_t kMaxText = size_t{64} << 10;

  Cipher(const Key& sending, const Key& receiving) : out_{sending}, in_{receiving} {}

  // Bytes that were offered and not taken must be offered again.
  std::optional<size_t> send(int socket, std::span<const iovec> parts);
  std::optional<size_t> receive(int socket, std::span<const iovec> parts);
  void trim();

 private:
  struct Direction {
    Key key;
    uint64_t records = 0;  // So far. It is the next one's nonce.
    std::vector<uint8_t> record;
    size_t moved = 0;  // Bytes of `record` that have passed the socket.
  };

  // Each gives whether its record is through.
  std::optional<bool> write_record(int socket);
  std::optional<bool> read_record(int socket);
  void encrypt(size_t text);
  bool decrypt();

  Direction out_;
  Direction in_;
  std::span<const uint8_t> text_;  // In `in_.record`: decrypted, and not yet taken.
  bool has_ended_ = false;
};

}  // namespace leasehold::wire
