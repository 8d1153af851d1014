#include "control/membership/wards.h"

#include <nlohmann/json.hpp>

namespace leasehold::control {

void Wards::note_map() {
  const auto before = std::exchange(wards_, {});
  const Member* self = context_.listed();
  for (const Member& member : context_.map->members) {
    if (!member.sponsors.include(context_.self.incarnation)) continue;
    const auto known = before.find(member.incarnation);
    Ward& ward = wards_[member.incarnation] =
        known != before.end() && known->second.sponsors_since == member.sponsors.since
            ? known->second
            : Ward{.id = member.id,
                   .sponsors_since = member.sponsors.since,
                   .heard_at = context_.now()};
    ward.has_asked = known != before.end() && known->second.has_asked;
    const bool may_have_word = self != nullptr && self->up && member.up && member.suspected == 0;
    if (!ward.up_since && may_have_word)
      ward.heard_at = context_.now();  // It could have no word until now.
    ward.up_since = may_have_word ? std::optional(member.changed) : std::nullopt;
  }
}

// A node that has stalled could hear nobody, and must not blame its wards for that.
void Wards::tick() {
  const Time now = context_.now();
  const Duration ran = std::min<Duration>(now - std::exchange(last_tick_, now), 2 * kTick);
  std::erase_if(late_, [now](const auto& each) { return now - each.second.at >= kLateMemory; });
  for (auto& [incarnation, ward] : wards_) {
    ward.silence = std::min(ward.silence + ran, now - ward.heard_at);
    if (!ward.up_since || !ward.has_asked || ward.silence < kLateSilence) continue;
    // It would have been heard by now, had it asked while this node stalled.
    const Duration whole = std::min(now - ward.heard_at, kLongestPatience);
    const Duration rounded = whole - whole % kLateSilence;
    if (Lateness& late = late_[ward.id]; rounded >= late.silence) late = {rounded, now};
  }
}

std::string Wards::answer(const nlohmann::json& request, bool departing) {
  const auto field = [&](const char* name) { return request.value(name, nlohmann::json()); };
  const nlohmann::json process = field("process");
  const auto ward = process.is_number_unsigned() ? wards_.find(process) : wards_.end();
  const bool given = !departing && ward != wards_.end() && ward->second.up_since &&
                     field("up_since") == *ward->second.up_since &&
                     field("cluster") == context_.map->cluster;
  if (given) {
    ward->second.heard_at = context_.now();
    ward->second.silence = 0s;
    ward->second.has_asked = true;
  }
  return nlohmann::json{{"given", given}, {"epoch", context_.map->epoch}}.dump();
}

std::vector<uint64_t> Wards::unheard() const {
  std::vector<uint64_t> incarnations;
  for (const auto& [incarnation, ward] : wards_) {
    if (ward.up_since ? ward.silence >= kUnheardWait : context_.now() - ward.heard_at >= kFenceWait)
      incarnations.push_back(incarnation);
  }
  return incarnations;
}

std::vector<Lag> Wards::late() const {
  std::vector<Lag> all;
  all.reserve(late_.size());
  for (const auto& [id, late] : late_) all.push_back({id, late.silence});
  return all;
}

}  // namespace leasehold::control
