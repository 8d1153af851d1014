#include "lease_oracle.h"

#include "base/probe.h"
#include "setting.h"
#include "store/object.h"

namespace leasehold::sim {
namespace {

// Drift takes its share of the half of the skew bound that the clock may gain.
constexpr Duration kAllowedJump =
    kTiming.skew / 2 - (kTiming.ttl + kTiming.skew) * kDriftPermille / 1000;

}  // namespace

LeaseOracle::Holder LeaseOracle::holder(const wire::TokenBytes& token) const {
  return {token, world_.now(), world_.now() + kTiming.ttl + kTiming.skew};
}

bool LeaseOracle::protects(const Holder& holder) const {
  return !holder.is_counting && world_.now() < holder.granted + kTiming.ttl &&
         holder.jumped <= kAllowedJump;
}

void LeaseOracle::granted(const wire::Grant& grant) {
  std::vector<Holder>& holders = objects_[{grant.stamp_offset, grant.stamp}];
  if (!grant.released) holders.push_back(holder(grant.token));
}

void LeaseOracle::renewed(const wire::TokenBytes& old, const wire::TokenBytes& token) {
  for (auto& [place, holders] : objects_) {
    for (const Holder& each : holders) {
      if (each.token == old && !each.inherited) return holders.push_back(holder(token));
    }
  }
  world_.violate("P3: a token that was released, had expired or was never issued was renewed");
}

void LeaseOracle::released(const wire::TokenBytes& token) {
  for (auto& [place, holders] : objects_) {
    std::erase_if(holders,
                  [&](const Holder& each) { return each.token == token && !each.inherited; });
  }
}

void LeaseOracle::may_be_released(const wire::TokenBytes& token) {
  for (auto& [place, holders] : objects_) {
    for (Holder& each : holders) each.is_counting |= each.token == token && !each.inherited;
  }
}

void LeaseOracle::restarted() {
  for (auto& [place, holders] : objects_) {
    for (Holder& each : holders) each.inherited = true;
  }
}

void LeaseOracle::clock_jumped(Duration forward) {
  for (auto& [place, holders] : objects_) {
    for (Holder& each : holders) {
      each.jumped += forward;
      if (each.jumped > kAllowedJump) voided_.insert(each.token);
    }
  }
}

bool LeaseOracle::voided(const wire::TokenBytes& token) const { return voided_.contains(token); }

void LeaseOracle::check(bool timers_have_run) {
  const auto ended = [&](auto& entry) {
    const store::Slot& slot = *segment_->at<store::Slot>(entry.first.first);
    std::vector<Holder>& holders = entry.second;
    if (slot.stamp != entry.first.second) {
      if (std::any_of(holders.begin(), holders.end(), [&](auto& each) { return protects(each); }))
        world_.violate("P1: an object was freed under an unexpired, unreleased lease");
      return true;
    }
    if (timers_have_run &&
        std::erase_if(holders, [&](auto& each) { return world_.now() >= each.must_end; }) > 0) {
      LH_PROBE("sim.lease_never_released");
    }
    if (holders.empty() && static_cast<store::Place>(slot.place) == store::Place::kLeased) {
      world_.violate("{}: version {:x} is still held, and every lease on it has ended",
                     timers_have_run ? "P3" : "P2", slot.version);
    }
    return holders.empty();
  };
  for (auto each = objects_.begin(); each != objects_.end();)
    each = ended(*each) ? objects_.erase(each) : std::next(each);
}

}  // namespace leasehold::sim
