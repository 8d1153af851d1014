#include "client/reads/shown_tokens.h"

#include "client/reads/holding.h"

namespace leasehold::client {

void ShownTokens::add(Holding& holding) {
  const Lock lock(mutex_);
  holdings_.insert(&holding);
}

void ShownTokens::remove(Holding& holding) {
  const Lock lock(mutex_);
  holdings_.erase(&holding);
}

std::shared_ptr<Holding> ShownTokens::holding_of(const wire::TokenBytes& token) {
  const Lock lock(mutex_);
  for (Holding* each : holdings_) {
    if (each->is_named_by(token)) return each->weak_from_this().lock();
  }
  return nullptr;
}

}  // namespace leasehold::client
