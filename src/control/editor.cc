#include "control/editor.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "control/membership/pings.h"
#include "control/planner/rounds.h"
#include "control/recovery/votes.h"
#include "control/status.h"

namespace leasehold::control {
namespace {

constexpr size_t kMaxOrdersPerEdit = 32;  // etcd allows 128 operations in a transaction.
constexpr size_t kMaxErasesPerEdit = 96;
// Every node reads every edit, so routine ones are spaced in proportion to the cluster's size.
constexpr Duration kEditGapPerMember = 2ms;
constexpr Term kFewTerms = kMaxTerm / 16;

bool is_carried_out(const Entry& entry, const PartitionMap& map, const Situation& situation) {
  Order order;
  if (!wire::decode(entry.value, order)) return true;
  // It is also meant for what is lost with the members that are being forgotten.
  if (recovers(order.verb)) {
    return std::ranges::none_of(map.members,
                                [&](const Member& member) { return situation.forgets(member.id); });
  }
  if (order.verb != Verb::kForget) return true;
  return !map.find(order.node) ||
         std::any_of(situation.nodes.begin(), situation.nodes.end(), [&](const Presence& node) {
           return node.member.id == order.node && !node.stopped;
         });
}

// Whether it is a farewell that has nothing more to tell.
bool is_spent(const Entry& entry, const PartitionMap& map) {
  Presence node;
  if (entry.lease != 0 || !wire::decode(entry.value, node)) return false;
  const auto index = map.find(node.member.id);
  if (!index || map.members[*index].incarnation != node.member.incarnation) return true;
  for (PartitionId id = 0; id < map.partition_count(); ++id) {
    if (holds(map.partitions[id].chain, *index) || stood_in_unused(map, id, *index, node))
      return false;
  }
  return !map.members[*index].up;
}

bool holds_up_calls(const PartitionMap& map) {
  return is_failing_over(map) || std::ranges::any_of(map.members, [](const Member& member) {
           return member.up && member.suspected != 0;
         });
}

}  // namespace

Editor::Standing Editor::standing_of(const Member& node) const {
  const PartitionMap& map = *context_.map;
  const bool is_open = (map.find(node.id) ? spokesman(map) : author_if_up(map)) == nullptr;
  Standing standing = is_open ? Standing::kSuccessor : Standing::kOutsider;
  for (const Member& member : map.members) {
    if (!member.up) continue;
    if (member.id == node.id && member.incarnation == node.incarnation) return Standing::kMember;
    if (member.id == node.id || member.address == node.address) standing = Standing::kSuccessor;
  }
  return standing;
}

void Editor::observe(const Reading& reading) {
  wake_ = kNever;
  urgent_ = false;
  if (context_.attempt && (context_.attempt->epoch != context_.map->epoch ||
                           context_.attempt->seat != reading.seat.revision)) {
    context_.attempt.reset();
  }
  holder_.emplace();
  if (!wire::decode(reading.seat.value, *holder_)) holder_.reset();
  if (!holder_ || holder_->id != context_.self.id ||
      holder_->incarnation != context_.self.incarnation) {
    seat_.reset();
  } else if (!seat_ || seat_->revision != reading.seat.revision) {
    seat_ = {reading.seat.revision, context_.now()};
    timers_ = {};
    spdlog::info("this node now edits the cluster's map{}",
                 outsider_seated() ? ", but waits up to 5.5 minutes for any member that is listed "
                                     "as up and has neither stopped cleanly nor been forgotten"
                                   : "");
  }
}

bool Editor::should_campaign() const {
  const Member& self = context_.self;
  return !holder_ || standing_of(self) > standing_of(*holder_) ||
         (holder_->id == self.id && holder_->boots < self.boots);
}

void Editor::act(const Reading& reading, LeaseId lease, Duration registered_for) {
  if (!seated()) {
    if (!should_campaign() || !sending_.start(context_.now())) return;
    return send({.guards = {{.key = context_.keys.seat(), .revision = reading.seat.revision}},
                 .writes = {{context_.keys.seat(), wire::encode(context_.self), lease}}});
  }
  if (!reading.complete) return look_again_();
  const PartitionMap& map = *context_.map;
  const Duration map_age = context_.now() - context_.adopted_at;
  const bool wrote_it = context_.listed() != nullptr && !map.lineage.empty() &&
                        map.lineage.back().id == last_sent_.id;
  std::vector<Presence> nodes = decode_all<Presence>(reading.nodes);
  std::erase_if(nodes, [&](const Presence& node) {
    return map.epoch != 0 && node.cluster != 0 && node.cluster != map.cluster;
  });
  const Situation situation{std::move(nodes),
                            decode_all<Order>(reading.orders),
                            registered_for,
                            !wrote_it || map_age >= kLatestReorder,
                            context_.wall_clock(),
                            standing_of(context_.self) != Standing::kMember,
                            map_age,
                            decode_all<uint64_t>(reading.notices)};
  if (may_edit(situation)) edit(reading, situation);
}

bool Editor::may_edit(const Situation& situation) {
  if (standing_of(context_.self) != Standing::kOutsider) return true;
  LH_PROBE("control.outsider_seated");
  const std::vector<Member>& members = context_.map->members;
  const auto has_gone = [&](const Member& member) {
    return !member.up || situation.forgets(member.id) || situation.has_stopped(member);
  };
  return context_.now() - seat_->since >= kOutsiderWait ||
         std::all_of(members.begin(), members.end(), has_gone);
}

void Editor::edit(const Reading& reading, const Situation& situation) {
  const Time now = context_.now();
  const PartitionMap blank{.cluster = context_.self.incarnation | 1, .copies = context_.copies};
  const PartitionMap& map = context_.map->epoch == 0 ? blank : *context_.map;
  if (awaits_answers(map, situation) && !holds_up_calls(map)) {
    urgent_ = true;
    wake_ = now;
    return;
  }
  timers_.begin_round(now);
  PartitionMap next = plan(map, situation, timers_);
  if (!has_terms_for(next)) return;
  const bool urgent = next.epoch == 0 || holds_up_calls(map) || holds_up_calls(next) ||
                      is_handing_over(map) || count_up(next) < count_up(map);
  if (urgent || timers_.is_running(Timers::Kind::kAbsence))
    wake_ = next.epoch == 0 ? now + kTick : now;
  if (next.epoch == 0) return;
  urgent_ = urgent;

  const bool becomes_spokesman = must_speak_before(next);
  if (becomes_spokesman) {
    LH_PROBE("control.spoke_before_admitting");
    next = map;
    ++next.epoch;
  }
  next.author = author_of(next);

  std::vector<Entry> finished;
  for (const Entry& order : reading.orders) {
    if (!becomes_spokesman && finished.size() < kMaxOrdersPerEdit &&
        is_carried_out(order, next, situation)) {
      finished.push_back(order);
    }
  }
  // An edit that changes nothing still settles an earlier attempt, or gives the map a spokesman.
  const bool restores_vouching = context_.attempt || becomes_spokesman ||
                                 (spokesman(map) == nullptr && spokesman(next) != nullptr);
  if (!differ(map, next) && finished.empty() && !restores_vouching && !reading.etcd_has_grown)
    return;
  const Time due = last_edit_ + kEditGapPerMember * static_cast<int64_t>(map.members.size());
  if (!urgent && now < due) {
    wake_ = due;
    return;
  }
  if (map.epoch == 0 && !may_use_charter(reading.charter)) return;
  if (!sending_.start(now)) return;

  sign(map, next, situation);
  Transaction transaction =
      store_map(context_.keys, map, reading.log_bytes, next, reading.etcd, reading.etcd_members);
  transaction.guards = {{.key = context_.keys.head(), .revision = reading.head.revision},
                        reading.seat};
  if (map.epoch == 0) {
    finished.push_back(spent_charter_ = reading.charter);
    founders_ = next.members;
  }
  for (const Entry& order : finished) {
    transaction.guards.push_back(order);
    transaction.erases.push_back({order.key});
  }
  for (const Entry& node : reading.nodes) {
    if (transaction.erases.size() < kMaxErasesPerEdit && is_spent(node, next))
      transaction.erases.push_back({node.key});
  }
  for (const uint64_t process : situation.notices) {
    if (transaction.erases.size() < kMaxErasesPerEdit &&
        std::ranges::count(next.members, process, &Member::incarnation) == 0)
      transaction.erases.push_back({context_.keys.notice(process)});
  }
  note_attempt(map, next);
  last_edit_ = now;
  if (note_admissions_(context_.attempt.value().admitted)) send(std::move(transaction));
}

// While an edit is in doubt, only its sender knows to ask those whom it admits for their word.
bool Editor::must_speak_before(const PartitionMap& next) const {
  const Member* speaker = spokesman(*context_.map);
  const auto is_admitted = [&](const Member& each) {
    return each.up && each.changed == next.epoch;
  };
  return speaker != nullptr && speaker->id != context_.self.id &&
         standing_of(context_.self) == Standing::kMember &&
         std::ranges::any_of(next.members, is_admitted);
}

// A member that marks itself down names another, or nobody could vouch for either map.
NodeId Editor::author_of(const PartitionMap& next) const {
  const auto self = next.find(context_.self.id);
  const auto other = std::ranges::find_if(next.members, &Member::up);
  const bool leaves =
      standing_of(context_.self) == Standing::kMember && self && !next.members[*self].up;
  return leaves && other != next.members.end() ? other->id : context_.self.id;
}

// The map that was sent under a charter may have served, and etcd have gone back since. It has not
// if each process that it lists is still running, and has never had a map.
bool Editor::may_use_charter(const Entry& charter) {
  if (charter.value != spent_charter_.value || charter.revision > spent_charter_.revision)
    return true;
  if (!asking_founders_.start(context_.now())) return false;
  std::erase_if(founders_, [this](const Member& each) { return each.id == context_.self.id; });
  ping_each(context_, founders_, [this, sent = last_sent_](const std::vector<Pong>& pongs) {
    asking_founders_.finish(context_.now() + kPeerTimeout);
    const auto has_no_map = [](const Pong& pong) {
      return pong.kind == Pong::Kind::kRunning && pong.map.last == 0;
    };
    if (sent == last_sent_ && std::ranges::all_of(pongs, has_no_map)) spent_charter_ = {};
  });
  return false;
}

bool Editor::has_terms_for(const PartitionMap& next) {
  const Term top = top_term(next);
  if (top > kMaxTerm - kFewTerms && context_.now() >= next_complaint_) {
    next_complaint_ = context_.now() + 1min;
    top > kMaxTerm
        ? spdlog::error(kOutOfTerms)
        : spdlog::warn("a partition has only {} terms left; stop any node that keeps restarting",
                       kMaxTerm - top);
  }
  return top <= kMaxTerm;
}

// Adds what is worth no edit of its own. A run goes on only from its last edit, so that one which
// is sent again, for an epoch whose first edit may have been stored, is known for another.
void Editor::sign(const PartitionMap& map, PartitionMap& next, const Situation& situation) {
  const bool goes_on = !map.lineage.empty() && map.lineage.back() == last_sent_;
  last_sent_ = {goes_on ? last_sent_.id : context_.new_run(), next.epoch};
  next.lineage = extended(map.lineage, last_sent_);
  for (const Presence& node : situation.nodes) {
    const auto index = next.find(node.member.id);
    if (!index) continue;
    Member& member = next.members[*index];
    if (member.incarnation == node.member.incarnation)
      member.progress = std::max(member.progress, node.progress);
  }
}

void Editor::note_attempt(const PartitionMap& map, const PartitionMap& next) {
  if (!context_.attempt) context_.attempt = {map.epoch, seat_->revision};
  Attempt& attempt = *context_.attempt;
  attempt.opens_the_seat |= spokesman(next) == nullptr;
  for (const Member& member : next.members) {
    const auto same = [&](const Member& other) { return other.incarnation == member.incarnation; };
    if (member.up && member.changed == next.epoch &&
        std::none_of(attempt.admitted.begin(), attempt.admitted.end(), same))
      attempt.admitted.push_back(member);
  }
}

void Editor::send(Transaction transaction) {
  context_.etcd.transact(std::move(transaction), [this](const Result<Outcome>& outcome) {
    sending_.finish(context_.now() + (outcome.ok() ? 0s : kRetryPeriod));
    if (outcome.ok()) return look_again_();
    spdlog::warn("cannot write to etcd: {}", outcome.error().message);
  });
}

void Editor::resign(Transaction& transaction) const {
  if (!seated()) return;
  transaction.guards.push_back({.key = context_.keys.seat(), .revision = seat_->revision});
  transaction.erases.push_back({context_.keys.seat()});
}

}  // namespace leasehold::control
