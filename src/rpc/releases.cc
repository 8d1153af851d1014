#include "rpc/releases.h"

namespace leasehold::rpc {
namespace {

constexpr size_t kMostSearched = 128;

}  // namespace

void Releases::recount() {
  size_.store(unsent_.size() + sent_.size(), std::memory_order_relaxed);
  has_unsent_.store(!unsent_.empty(), std::memory_order_relaxed);
}

void Releases::add(std::span<const wire::Release> releases, Time now) {
  const Lock lock(mutex_);
  for (const wire::Release& release : releases) unsent_.push_back({release, now});
  recount();
}

bool Releases::take_back(const wire::TokenBytes& token) {
  if (!has_unsent()) return false;
  const Lock lock(mutex_);
  if (unsent_.size() > kMostSearched) return false;
  const size_t dropped = std::erase_if(
      unsent_, [&](const Entry& each) { return each.mark == 0 && each.release.token == token; });
  recount();
  return dropped > 0;
}

uint64_t Releases::send_on(uint64_t stream, List& due) {
  if (empty()) return 0;
  const Lock lock(mutex_);
  const uint64_t mark = ++marks_;
  for (const Entry& entry : unsent_) {
    due.push_back(entry.release);
    sent_.push_back({entry.release, entry.added_at, stream, mark});
  }
  unsent_.clear();
  recount();
  return mark;
}

void Releases::confirm(uint64_t stream, uint64_t mark) {
  const Lock lock(mutex_);
  std::erase_if(sent_,
                [&](const Entry& each) { return each.stream == stream && each.mark <= mark; });
  recount();
}

template <typename Chosen>
void Releases::unsend(Chosen chosen) {
  const Lock lock(mutex_);
  std::copy_if(sent_.begin(), sent_.end(), std::back_inserter(unsent_), chosen);
  std::erase_if(sent_, chosen);
  recount();
}

void Releases::send_again(uint64_t stream) {
  unsend([&](const Entry& each) { return each.stream == stream; });
}

bool Releases::has_sent_before(Time cutoff) const {
  if (empty()) return false;
  const Lock lock(mutex_);
  return std::ranges::any_of(sent_, [&](const Entry& each) { return each.added_at < cutoff; });
}

void Releases::send_again_from_before(Time cutoff) {
  unsend([&](const Entry& each) { return each.added_at < cutoff; });
}

void Releases::forget(Time cutoff) {
  if (empty()) return;
  const Lock lock(mutex_);
  const auto old = [&](const Entry& each) { return each.added_at < cutoff; };
  std::erase_if(unsent_, old);
  std::erase_if(sent_, old);
  recount();
}

}  // namespace leasehold::rpc
