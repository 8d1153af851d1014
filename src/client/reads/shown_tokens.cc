#include "client/reads/shown_tokens.h"

#include "client/reads/holding.h"

namespace leasehold::client {

void ShownTokens::add(const wire::TokenBytes& token, Holding& holding) {
  const Lock lock(mutex_);
  holdings_.emplace(token, &holding);
}

void ShownTokens::retire(std::span<const wire::TokenBytes> tokens, bool is_counted,
                         const std::shared_ptr<Counts::Fate>& fate) {
  const Lock lock(mutex_);
  for (const wire::TokenBytes& token : tokens) {
    holdings_.erase(token);
    if (is_counted && retired_.emplace(token, fate).second) oldest_first_.push_back(token);
  }
  for (; oldest_first_.size() > kRemembered; oldest_first_.pop_front())
    retired_.erase(oldest_first_.front());
}

ShownTokens::Released ShownTokens::release(const wire::TokenBytes& token) {
  std::shared_ptr<Holding> holding;
  {
    const Lock lock(mutex_);
    if (const auto gone = retired_.find(token); gone != retired_.end()) {
      if (!gone->second) return {ReadOutcome::kNone};
      return {gone->second->outcome, true};
    }
    const auto named = holdings_.find(token);
    if (named == holdings_.end()) return {};
    holding = named->second->weak_from_this().lock();
    if (!holding) return {named->second->outcome()};  // Its destructor has yet to retire it.
  }
  const bool is_done = holding->release_by(token);
  return {holding->final_outcome(), is_done};
}

}  // namespace leasehold::client
