// A Tally in an object's record.
//
// Invariant: the n-th count that was added lies at n modulo the ledger's capacity, and takes effect
// with the one store that raises `verified` or `spent`. The place of the next count is never read.
// A listed count is overwritten only once the horizon covers it, and only if it need not stay. So a
// kill at any instant leaves each count both listed and added, or neither.
#include "store/object.h"

namespace leasehold::store {
namespace {

void in_order() { std::atomic_signal_fence(std::memory_order_seq_cst); }

uint32_t first_listed(const Ledger& ledger, uint32_t added) {
  return added - std::min(added, ledger.capacity - 1);
}

void write_counts(const Tally& tally, Terms& terms, Ledger& ledger) {
  const uint32_t added = tally.verified + tally.spent;
  const uint32_t first = first_listed(ledger, added);
  const auto count_at = [&](uint32_t n) {
    return added - n <= tally.latest.size() ? *(tally.latest.end() - (added - n)) : AddedCount{};
  };
  ledger.horizon =
      std::max({Version{ledger.horizon}, tally.horizon, Version{count_at(first - 1).version}});
  in_order();
  for (uint32_t n = first; n < added; ++n) {
    if (ledger.at(n) == count_at(n)) continue;
    const uint32_t held = terms.verified + ledger.spent;
    const AddedCount old = ledger.at(n);
    const bool is_given_up = count_at(n) == AddedCount{AddedCount::kGivenUp, old.version};
    const bool may_go = n == held || old.is(count_at(n).id) || is_given_up ||
                        (!old.must_stay() && old.version <= ledger.horizon);
    if (!may_go || added - held > 1) {
      ledger.callers = terms.ended = 0;
      in_order();
      terms.verified = ledger.spent = 0;
      in_order();
    }
    ledger.at(n).version = count_at(n).version;
    in_order();
    ledger.at(n).id = count_at(n).id;
  }
  in_order();
  terms.verified = tally.verified;
  ledger.spent = tally.spent;
  in_order();
  ledger.callers = tally.callers;
  ledger.horizon = std::max(tally.horizon, Version{count_at(first - 1).version});
}

}  // namespace

Tally Object::tally() const {
  if (!counted()) return {};
  Tally tally{terms().ended, terms().verified, terms().known()};
  if (terms().has_ledger == 0) return tally;
  Ledger& counts = ledger();
  tally.spent = counts.spent;
  tally.callers = counts.callers;
  tally.horizon = counts.horizon;
  const uint32_t added = tally.verified + tally.spent;
  tally.latest.reserve(added - first_listed(counts, added));
  for (uint32_t n = first_listed(counts, added); n < added; ++n) {
    if (counts.at(n).id != 0) tally.latest.push_back(counts.at(n));
  }
  return tally;
}

void Object::write_tally(const Tally& tally) const {
  Terms& own = own_terms();
  const uint32_t reads = own.reads;
  // Counts that it cannot list are only known of, or they could be added twice.
  const bool takes_counts = own.has_ledger != 0 || tally.latest.empty();
  const uint32_t verified = takes_counts ? tally.verified : own.verified;
  const uint32_t unadded = std::min(std::max(tally.known, verified) - verified, kMostUnadded);
  own.unadded = std::min<uint32_t>(own.unadded, unadded);
  in_order();
  if (own.has_ledger != 0) write_counts(tally, own, ledger());
  own.verified = verified;
  in_order();
  own.unadded = unadded;
  if (takes_counts || tally.ended >= reads) own.ended = std::min(tally.ended, reads);
}

}  // namespace leasehold::store
