#include "wire/cipher.h"

#include <sodium.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "wire/socket.h"

namespace leasehold::wire {
namespace {

constexpr size_t kHead = sizeof(uint32_t);
constexpr size_t kTag = crypto_aead_chacha20poly1305_ietf_ABYTES;

std::array<uint8_t, crypto_aead_chacha20poly1305_ietf_NPUBBYTES> nonce_of(uint64_t number) {
  std::array<uint8_t, crypto_aead_chacha20poly1305_ietf_NPUBBYTES> nonce{};
  std::memcpy(nonce.data(), &number, sizeof number);
  return nonce;
}

// A place in a list of buffers.
class Cursor {
 public:
  explicit Cursor(std::span<const iovec> parts) : parts_(parts) {
    for (const iovec& part : parts) left_ += part.iov_len;
  }

  size_t left() const { return left_; }
  // Passes up to `most` bytes that lie together.
  std::span<uint8_t> next(size_t most) {
    for (; offset_ == parts_.front().iov_len; offset_ = 0) parts_ = parts_.subspan(1);
    const size_t size = std::min(most, parts_.front().iov_len - offset_);
    left_ -= size;
    return {static_cast<uint8_t*>(parts_.front().iov_base) + std::exchange(offset_, offset_ + size),
            size};
  }

 private:
  std::span<const iovec> parts_;
  size_t offset_ = 0;
  size_t left_ = 0;
};

}  // namespace

std::optional<size_t> Cipher::send(int socket, std::span<const iovec> parts) {
  Cursor from(parts);
  const size_t offered = from.left();
  bool owes_a_byte = !out_.record.empty();
  while (from.left() > 0) {
    if (out_.record.empty()) {
      // The tag must cover a copy, since the arena's bytes may change under a reader.
      const size_t text = std::min(from.left(), kMaxText);
      out_.record.resize(kHead);
      while (out_.record.size() < kHead + text) {
        const std::span<const uint8_t> run = from.next(kHead + text - out_.record.size());
        out_.record.insert(out_.record.end(), run.begin(), run.end());
      }
      encrypt(text);
    } else if (std::exchange(owes_a_byte, false)) {
      from.next(1);
    }
    const std::optional<bool> written = write_record(socket);
    if (!written) return std::nullopt;
    if (!*written) return offered - from.left() - 1;
  }
  return offered;
}

void Cipher::encrypt(size_t text) {
  const auto size = static_cast<uint32_t>(text);
  out_.record.resize(kHead + text + kTag);
  uint8_t* head = out_.record.data();
  std::memcpy(head, &size, kHead);
  crypto_aead_chacha20poly1305_ietf_encrypt_detached(
      head + kHead, head + kHead + text, nullptr, head + kHead, text, head, kHead, nullptr,
      nonce_of(out_.records++).data(), out_.key.data());
}

std::optional<bool> Cipher::write_record(int socket) {
  iovec rest{out_.record.data() + out_.moved, out_.record.size() - out_.moved};
  const msghdr message{.msg_iov = &rest, .msg_iovlen = 1};
  const auto sent = transferred(sendmsg(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL));
  if (!sent) return std::nullopt;
  out_.moved += *sent;
  if (out_.moved < out_.record.size()) return false;
  out_.record.clear();
  out_.moved = 0;
  return true;
}

std::optional<size_t> Cipher::receive(int socket, std::span<const iovec> parts) {
  Cursor to(parts);
  const size_t wanted = to.left();
  while (to.left() > 0 && !has_ended_) {
    if (text_.empty()) {
      const std::optional<bool> whole = read_record(socket);
      has_ended_ = !whole || (*whole && !decrypt());
      if (has_ended_ || !*whole) break;
    }
    const std::span<uint8_t> run = to.next(text_.size());
    std::memcpy(run.data(), text_.data(), run.size());
    text_ = text_.subspan(run.size());
    if (!text_.empty()) continue;
    uint8_t last = 0;
    has_ended_ = recv(socket, &last, 1, MSG_DONTWAIT) != 1;
    in_.record.clear();
    in_.moved = 0;
  }
  if (!has_ended_) return wanted - to.left();
  shutdown(socket, SHUT_RD);  // So that poll() tells of it too.
  return to.left() < wanted ? std::optional(wanted - to.left()) : std::nullopt;
}

std::optional<bool> Cipher::read_record(int socket) {
  const auto fill_to = [&](size_t end) -> std::optional<bool> {
    if (in_.moved >= end) return true;
    const auto got =
        transferred(recv(socket, in_.record.data() + in_.moved, end - in_.moved, MSG_DONTWAIT));
    if (!got) return std::nullopt;
    in_.moved += *got;
    return in_.moved == end;
  };
  if (in_.record.empty()) in_.record.resize(kHead);
  if (const std::optional<bool> filled = fill_to(kHead); filled != true) return filled;
  uint32_t text = 0;
  std::memcpy(&text, in_.record.data(), kHead);
  if (text == 0 || text > kMaxText) return std::nullopt;
  in_.record.resize(kHead + text + kTag);
  if (const auto filled = fill_to(in_.record.size() - 1); filled != true) return filled;
  const auto seen = transferred(recv(socket, &in_.record.back(), 1, MSG_DONTWAIT | MSG_PEEK));
  if (!seen) return std::nullopt;
  return *seen == 1;
}

bool Cipher::decrypt() {
  uint8_t* head = in_.record.data();
  const size_t text = in_.record.size() - kHead - kTag;
  if (crypto_aead_chacha20poly1305_ietf_decrypt_detached(
          head + kHead, nullptr, head + kHead, text, head + kHead + text, head, kHead,
          nonce_of(in_.records++).data(), in_.key.data()) != 0) {
    return false;
  }
  text_ = {head + kHead, text};
  return true;
}

void Cipher::trim() {
  for (Direction* direction : {&out_, &in_}) {
    if (direction->record.empty()) direction->record.shrink_to_fit();
  }
}

}  // namespace leasehold::wire
