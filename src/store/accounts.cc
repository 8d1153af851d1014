#include "store/accounts.h"

#include <algorithm>

#include "base/prefixed.h"

namespace leasehold::store {
namespace {

Account* account_named(const Owners& owners, const std::string& prefix) {
  const auto found = std::ranges::lower_bound(owners, prefix, {}, &Owner::prefix);
  return found != owners.end() && found->prefix == prefix ? found->account : nullptr;
}

}  // namespace

Account* account_of(const Owners& owners, std::string_view key) {
  const Owner* owner = job_of(owners, key);
  return owner != nullptr ? owner->account : nullptr;
}

bool Accounts::assign(Owners& owners, uint64_t room) {
  const Lock lock(mutex_);
  bool changed = owners.size() != owners_.size();
  std::vector<Account*> by_share;
  for (Owner& owner : owners) {
    owner.account = account_named(owners_, owner.prefix);
    if (owner.account == nullptr) {
      if (spare_.empty()) {
        const auto number = static_cast<uint16_t>(commons_.number + all_.size() + 1);
        spare_.push_back(all_.emplace_back(new Account{number, stirred}).get());
      }
      owner.account = spare_.front();
      spare_.pop_front();
      owner.account->refusals = 0;
      owner.account->since = edition_ + 1;
      changed = true;
    }
    owner.account->share = owner.share;
    by_share.push_back(owner.account);
  }
  for (const Owner& old : std::exchange(owners_, owners)) {
    if (account_named(owners, old.prefix) != nullptr) continue;
    old.account->share = 0;
    spare_.push_back(old.account);
  }
  const uint64_t beyond = room / 18;  // Half of the tenth of the memory that shelters no job.
  std::ranges::stable_sort(by_share, {}, [](const Account* each) { return each->share.load(); });
  for (Account* account : by_share) {
    account->overcommitted = account->share > room;
    room -= std::min<uint64_t>(room, account->share);
  }
  commons_.share = room + beyond;
  stirred = true;
  if (changed) ++edition_;
  return changed;
}

Account* Accounts::review() {
  const auto rank = [](const Account& account) {
    return std::tuple(account.excess() > 0, account.overcommitted.load(), account.used.load());
  };
  const Lock lock(mutex_);
  Account* largest = nullptr;
  for (const Owner& owner : owners_) {
    Account& account = *owner.account;
    if ((largest == nullptr || rank(account) > rank(*largest)) &&
        account.sum(&Account::Part::evictable) > 0)
      largest = &account;
  }
  const bool sheltered = largest == nullptr || (!largest->overcommitted && largest->excess() == 0);
  unsheltered_ = sheltered ? nullptr : largest;
  return largest;
}

uint64_t Accounts::sheltered_bytes() const {
  const Lock lock(mutex_);
  uint64_t bytes = 0;
  for (const Owner& owner : owners_) {
    if (!owner.account->overcommitted) bytes += owner.account->sum(&Account::Part::evictable);
  }
  return bytes;
}

}  // namespace leasehold::store
