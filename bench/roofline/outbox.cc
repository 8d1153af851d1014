#include "bench/roofline/outbox.h"

#include <sys/socket.h>

#include "base/units.h"
#include "bench/link.h"

namespace leasehold::bench {

void Outbox::add(const ModelFrame& frame, std::span<const MutableBytes> value) {
  parts_.push_back({&frames_.emplace_back(frame), sizeof frame});
  for (const MutableBytes part : value) {
    if (!part.empty()) parts_.push_back({part.data(), part.size()});
    value_bytes_ += part.size();
  }
}

ssize_t Outbox::send_some(const Fd& socket) {
  constexpr size_t kMostParts = 64;
  constexpr size_t kLeastToSplice = 16 * kKiB;
  const auto parts =
      std::span(parts_).subspan(parts_sent_, std::min(parts_.size() - parts_sent_, kMostParts));
  if (value_bytes_ < kLeastToSplice) {
    const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    return sendmsg(socket.get(), &message, MSG_NOSIGNAL | MSG_DONTWAIT);
  }
  std::array<bool, kMostParts> lasting{};
  for (size_t i = 0; i < parts.size(); ++i)
    lasting[i] = parts[i].iov_len >= wire::kSmallestReference;
  return splicer_.send(socket.get(), parts, std::span(lasting).first(parts.size()));
}

bool Outbox::flush(const Fd& socket) {
  while (parts_sent_ < parts_.size()) {
    const ssize_t sent = send_some(socket);
    if (sent <= 0) return false;
    parts_sent_ += pass_over(std::span(parts_).subspan(parts_sent_), sent);
  }
  frames_.clear();
  parts_.clear();
  parts_sent_ = value_bytes_ = 0;
  return true;
}

}  // namespace leasehold::bench
