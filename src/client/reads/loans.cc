#include "client/reads/loans.h"

#include <algorithm>

#include "client/reads/holding.h"

namespace leasehold::client {

bool Loans::Loan::is_taken() const {
  return was_read || std::ranges::any_of(takers, [](const Holding* each) {
           return !each->has_gone() || each->whole_read();
         });
}

Loans::ByHash::iterator Loans::find(const Holding& lease) {
  for (auto [each, end] = loans_.equal_range(lease.key_hash); each != end; ++each) {
    if (each->second.lease == &lease) return each;
  }
  return loans_.end();
}

void Loans::for_each_on(uint64_t hash, Version version, absl::FunctionRef<void(Loan&)> visit) {
  if (size_ == 0) return;
  const Lock lock(mutex_);
  for (auto [each, end] = loans_.equal_range(hash); each != end; ++each) {
    if (each->second.lease->grant.version == version) visit(each->second);
  }
}

void Loans::lend(const Holding& lease) {
  const Lock lock(mutex_);
  loans_.emplace(lease.key_hash, Loan{&lease});
  ++size_;
}

bool Loans::is_taken(const Holding& lease) {
  const Lock lock(mutex_);
  const auto found = find(lease);
  return found != loans_.end() && found->second.is_taken();
}

bool Loans::take_back(const Holding& lease) {
  const Lock lock(mutex_);
  const auto found = find(lease);
  if (found == loans_.end()) return true;
  if (found->second.pass.use_count() > 1 || found->second.is_taken()) return false;
  loans_.erase(found);
  --size_;
  return true;
}

uint32_t Loans::pass(uint64_t hash, Version version, uint64_t incarnation,
                     std::vector<Pass>& passes) {
  uint32_t passed = 0;
  for_each_on(hash, version, [&](Loan& loan) {
    if (loan.lease->incarnation != incarnation || !loan.lease->is_in_force(boot_time())) return;
    ++passed;
    if (std::ranges::find(passes, loan.pass) == passes.end()) passes.push_back(loan.pass);
  });
  return passed;
}

void Loans::note_grant(const Holding& lease) {
  for_each_on(lease.key_hash, lease.grant.version,
              [&](Loan& loan) { loan.takers.push_back(&lease); });
}

void Loans::note_end(const Holding& lease) {
  if (size_ == 0) return;
  for_each_on(lease.key_hash, lease.grant.version, [&](Loan& loan) {
    if (std::erase(loan.takers, &lease) > 0 && lease.whole_read()) loan.was_read = true;
  });
  const Lock lock(mutex_);
  if (const auto found = find(lease); found != loans_.end()) {
    loans_.erase(found);
    --size_;
  }
}

}  // namespace leasehold::client
