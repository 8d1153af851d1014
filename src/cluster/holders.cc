#include "cluster/holders.h"

#include <algorithm>

#include "base/check.h"

namespace leasehold::cluster {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;
constexpr size_t kAccounts = size_t{UINT16_MAX} + 1;

}  // namespace

// A grant at the very end of a period is still counted kPeriods - 1 later.
Holders::Holders(Duration span, Time now)
    : period_length_(span / (kPeriods - 1) + Duration(1)),
      next_period_(now + period_length_),
      sums_(map_memory(kAccounts * sizeof(Sums), PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE)) {
  LH_CHECK(sums_);
  accounts_.emplace_back("(others)", std::make_shared<uint16_t>(0));
}

Holders::Account Holders::open(const std::string& name) {
  const Lock lock(mutex_);
  if (accounts_.size() == kAccounts) return accounts_[0].second;
  if (unused_.empty()) unused_.push_back(accounts_.size());
  accounts_.emplace_back(name, std::make_shared<uint16_t>(unused_.back()));
  unused_.pop_back();
  return accounts_.back().second;
}

lease::Holder Holders::charge(uint16_t account, uint64_t size) {
  const uint8_t period = period_.load(kRelaxed);
  std::atomic<uint64_t>& grants = sums(account).grants;
  grants.store(grants.load(kRelaxed) + 1, kRelaxed);  // Only the shared account has two writers.
  sums(account).bytes[period % kPeriods].fetch_add(static_cast<int64_t>(size), kRelaxed);
  return {account, period};
}

void Holders::credit(lease::Holder holder, uint64_t size, uint64_t releases) {
  if (releases == 0 || static_cast<uint8_t>(period_.load(kRelaxed) - holder.period) >= kPeriods)
    return;
  Sums& account = sums(holder.account);
  account.releases.fetch_add(releases, kRelaxed);
  account.bytes[holder.period % kPeriods].fetch_sub(static_cast<int64_t>(size * releases),
                                                    kRelaxed);
}

void Holders::tick(Time now) {
  if (now < next_period_) return;
  const int64_t due = (now - next_period_) / period_length_ + 1;
  next_period_ += due * period_length_;
  for (int64_t i = 0; i < std::min<int64_t>(due, kPeriods); ++i) begin_period();
}

void Holders::begin_period() {
  const Lock lock(mutex_);
  const auto next = static_cast<uint8_t>(period_ + 1);
  std::vector<uint16_t> freed;
  std::erase_if(accounts_, [&](const auto& entry) {
    const uint16_t number = *entry.second;
    Sums& account = sums(number);
    account.bytes[next % kPeriods] = 0;
    if (number == 0 || entry.second.use_count() > 1 || account.leased_bytes() > 0) return false;
    account.grants = account.releases = 0;
    for (auto& sum : account.bytes) sum = 0;
    freed.push_back(number);
    return true;
  });
  unused_.insert(unused_.end(), freed.begin(), freed.end());
  period_ = next;
}

// A release that races with the end of its period can leave the next one below zero.
uint64_t Holders::Sums::leased_bytes() const {
  uint64_t total = 0;
  for (const auto& sum : bytes) total += std::max<int64_t>(sum.load(kRelaxed), 0);
  return total;
}

std::vector<Holders::Holder> Holders::largest(size_t limit) const {
  absl::flat_hash_map<std::string, Holder> by_name;
  {
    const Lock lock(mutex_);
    for (const auto& [name, number] : accounts_) {
      const Sums& account = sums(*number);
      Holder& holder = by_name[name];
      holder.connected |= number.use_count() > 1;
      holder.leased_bytes += account.leased_bytes();
      holder.grants += account.grants;
      holder.releases += account.releases;
    }
  }
  std::vector<Holder> holders;
  for (auto& [name, holder] : by_name) {
    holder.name = name;
    if (holder.grants > 0) holders.push_back(std::move(holder));
  }
  std::sort(holders.begin(), holders.end(), [](const Holder& a, const Holder& b) {
    return std::tie(b.leased_bytes, a.name) < std::tie(a.leased_bytes, b.name);
  });
  holders.resize(std::min(holders.size(), limit));
  return holders;
}

}  // namespace leasehold::cluster
