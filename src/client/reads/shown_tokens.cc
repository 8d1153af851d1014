#include "client/reads/shown_tokens.h"

#include "client/reads/holding.h"

namespace leasehold::client {

void ShownTokens::add(const wire::TokenBytes& token, Holding& holding) {
  const Lock lock(mutex_);
  holdings_.emplace(token, &holding);
}

void ShownTokens::retire(std::span<const wire::TokenBytes> tokens, const Counts::Outcome& outcome) {
  const Lock lock(mutex_);
  for (const wire::TokenBytes& token : tokens) {
    holdings_.erase(token);
    if (!outcome || *outcome == ReadOutcome::kCounted) continue;
    if (uncounted_.emplace(token, outcome).second) oldest_first_.push_back(token);
  }
  for (; oldest_first_.size() > kRemembered; oldest_first_.pop_front())
    uncounted_.erase(oldest_first_.front());
}

ReadOutcome ShownTokens::count(const wire::TokenBytes& token) {
  std::shared_ptr<Holding> holding;
  {
    const Lock lock(mutex_);
    if (const auto gone = uncounted_.find(token); gone != uncounted_.end()) return *gone->second;
    const auto named = holdings_.find(token);
    if (named == holdings_.end()) return ReadOutcome::kNone;
    holding = named->second->weak_from_this().lock();
    if (!holding) return named->second->outcome();  // Its destructor has yet to retire it.
  }
  holding->count_by(token);
  return holding->outcome();
}

}  // namespace leasehold::client
