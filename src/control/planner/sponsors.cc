#include "control/planner/sponsors.h"

#include <unordered_map>

#include "base/probe.h"

namespace leasehold::control {
namespace {

const Presence* presence_of(const Draft& draft, uint64_t incarnation) {
  const std::vector<Presence>& nodes = draft.situation.nodes;
  const Presence* found = nullptr;
  for (const Presence& node : nodes) {
    if (node.member.incarnation == incarnation && (found == nullptr || node.stopped)) found = &node;
  }
  return found;
}

// Its wards call it at its address, and would reach this other process.
bool is_succeeded(const Draft& draft, const Member& member) {
  return std::ranges::any_of(draft.newest, [&](const auto& entry) {
    const Presence& node = *entry.second;
    return node.member.address == member.address &&
           (node.member.id == member.id ? node.member.boots > member.boots
                                        : !member.up && node.adopted >= member.changed);
  });
}

// Under any map that has been stored so far.
bool gives_no_more_words(const Draft& draft, uint64_t sponsor) {
  const Presence* node = presence_of(draft, sponsor);
  if (draft.ended.contains(sponsor) || (node != nullptr && !node->goes_on())) return true;
  const auto member = std::ranges::find(draft.old.members, sponsor, &Member::incarnation);
  return member != draft.old.members.end() &&
         (is_succeeded(draft, *member) ||
          (!member->up && node != nullptr && node->adopted >= member->changed));
}

bool names_as_unheard(const Presence* sponsor, const Member& ward) {
  return sponsor != nullptr && std::ranges::count(sponsor->unheard, ward.incarnation) > 0;
}

// For a ward that is down.
bool may_have_word_of(const Draft& draft, const Member& ward, uint64_t sponsor) {
  const Presence* node = presence_of(draft, sponsor);
  const uint64_t pair = sponsor ^ ward.incarnation;
  const bool has_long_gone =
      draft.timers.latch(Timers::Kind::kSponsorGone, pair, gives_no_more_words(draft, sponsor)) &&
      draft.timers.age(Timers::Kind::kSponsorGone, pair) >= kFenceWait;
  return !has_long_gone && !(names_as_unheard(node, ward) && node->adopted >= ward.changed);
}

class Assigner {
 public:
  explicit Assigner(Draft& draft) : draft_(draft) {
    for (const Member& member : draft.map.members) {
      if (!member.up) continue;
      index_of_[member.incarnation] = up_.size();
      up_.push_back({member.incarnation,
                     member.kernel != 0 ? member.kernel : hash_bytes(member.host),
                     member.rack.empty() ? member.incarnation : hash_bytes(member.rack)});
      someone_came_up_ |= member.changed == draft.map.epoch;
    }
    for (const Member& member : draft.map.members) {
      for (const uint64_t sponsor : member.sponsors.current) {
        if (member.up && index_of_.contains(sponsor)) ++place_of(sponsor).wards;
      }
    }
  }

  void run() {
    for (Member& member : draft_.map.members) {
      if (!member.up || member.suspected != 0) continue;
      Sponsors& sponsors = member.sponsors;
      std::erase_if(sponsors.former, [&](uint64_t each) {
        return draft_.timers.age(Timers::Kind::kFormerSponsor, member.incarnation, each) >=
               kSponsoredFenceWait;
      });
      const Sponsors before = sponsors;
      retire_those_down(sponsors);
      if (up_.size() > kSponsors) fill(member);
      if (sponsors != before) sponsors.since = draft_.map.epoch;
    }
  }

 private:
  struct Place {
    uint64_t incarnation = 0;
    uint64_t machine = 0;
    uint64_t rack = 0;
    size_t wards = 0;
  };
  // With the other sponsors on a machine and in a rack, and then with the ward.
  using Crowding = std::array<int, 4>;

  Place& place_of(uint64_t incarnation) { return up_[index_of_.at(incarnation)]; }

  void retire_those_down(Sponsors& sponsors) const {
    const auto is_down = [this](uint64_t each) { return !index_of_.contains(each); };
    std::ranges::copy_if(sponsors.current, std::back_inserter(sponsors.former), is_down);
    std::erase_if(sponsors.current, is_down);
    std::erase_if(sponsors.former, std::bind_front(gives_no_more_words, std::cref(draft_)));
  }

  static Crowding crowding(const Place& place, const Place& ward, const std::vector<Place>& rest) {
    Crowding counts{0, 0, place.machine == ward.machine, place.rack == ward.rack};
    for (const Place& other : rest) {
      counts[0] += place.machine == other.machine ? 1 : 0;
      counts[1] += place.rack == other.rack ? 1 : 0;
    }
    return counts;
  }

  // Puts the best member in that place of the list, if that is empty or is better filled so.
  void choose(Member& member, size_t slot) {
    std::vector<uint64_t>& current = member.sponsors.current;
    const size_t self = index_of_.at(member.incarnation);
    std::vector<Place> rest;
    for (size_t i = 0; i < current.size(); ++i) {
      if (i != slot) rest.push_back(place_of(current[i]));
    }
    std::optional<std::pair<Crowding, size_t>> least;
    if (slot < current.size()) least = {crowding(place_of(current[slot]), up_[self], rest), 0};
    if (least && least->first == Crowding{}) return;
    Place* best = nullptr;
    for (size_t step = 1; step < up_.size(); ++step) {
      Place& place = up_[(self + step) % up_.size()];
      const std::pair cost(crowding(place, up_[self], rest), place.wards);
      if ((least && cost >= *least) || std::ranges::count(current, place.incarnation) > 0) continue;
      least = cost;
      best = &place;
    }
    if (best == nullptr) return;
    ++best->wards;
    std::erase(member.sponsors.former, best->incarnation);
    if (slot == current.size()) return current.push_back(best->incarnation);
    --place_of(current[slot]).wards;
    member.sponsors.former.push_back(std::exchange(current[slot], best->incarnation));
  }

  void fill(Member& member) {
    const size_t kept = member.sponsors.current.size();
    for (size_t slot = someone_came_up_ ? 0 : kept; slot < kSponsors; ++slot) choose(member, slot);
  }

  Draft& draft_;
  std::vector<Place> up_;
  std::unordered_map<uint64_t, size_t> index_of_;  // By incarnation.
  bool someone_came_up_ = false;
};

}  // namespace

void assign_sponsors(Draft& draft) { Assigner(draft).run(); }

// An etcd that has lost its data has lost the notices, and the editor's lease.
bool leans_on_sponsors(const Draft& draft, const Member& member) {
  return member.sponsors.current.size() == kSponsors &&
         draft.situation.registered_for >= kFenceWait &&
         std::ranges::count(draft.situation.notices, member.incarnation) == 0;
}

bool is_unheard(const Draft& draft, const Member& member) {
  const size_t deaf = std::ranges::count_if(member.sponsors.current, [&](uint64_t sponsor) {
    return names_as_unheard(presence_of(draft, sponsor), member);
  });
  return member.sponsors.current.size() - deaf < kSponsorQuorum;
}

bool is_heard_by_some(const Draft& draft, const Member& member) {
  return std::ranges::any_of(member.sponsors.current, [&](uint64_t sponsor) {
    const Presence* node = presence_of(draft, sponsor);
    return node != nullptr && !node->stopped && !names_as_unheard(node, member);
  });
}

Duration recent_silence_of(const Draft& draft, const Member& member) {
  std::vector<Duration> silences;
  for (const uint64_t sponsor : member.sponsors.current) {
    const Presence* node = presence_of(draft, sponsor);
    if (node == nullptr || node->stopped) continue;
    const auto late = std::ranges::find(node->late, member.id, &Lag::peer);
    silences.push_back(late != node->late.end() ? late->wait : 0s);
  }
  if (silences.empty()) return 0s;
  if (silences.size() < kSponsorQuorum) return draft.presence(member) == nullptr ? silences[0] : 0s;
  std::ranges::sort(silences, std::greater());
  return silences[kSponsorQuorum - 1];
}

bool has_run_out_of_time(const Draft& draft, const Member& member) {
  const Duration suspected = draft.time_suspected(member);
  if (member.up || member.changed == draft.map.epoch) return false;
  const Duration barred = std::max(draft.time_in_state(member), suspected);
  if (barred >= kSponsoredFenceWait) return true;
  const auto may_have_word = std::bind_front(may_have_word_of, std::ref(draft), std::ref(member));
  const size_t words = std::ranges::count_if(member.sponsors.current, may_have_word) +
                       std::ranges::count_if(member.sponsors.former, may_have_word);
  if (words >= kSponsorQuorum) return false;
  if (barred >= kFenceWait) return true;
  if (!leans_on_sponsors(draft, member)) return false;
  LH_PROBE("control.fenced_by_sponsors");
  return true;
}

}  // namespace leasehold::control
