#include "control/recovery/recovery.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/probe.h"
#include "base/units.h"
#include "control/membership/pings.h"
#include "control/recovery/charter.h"
#include "wire/dial.h"

namespace leasehold::control {
namespace {

constexpr Duration kSearchPeriod = 500ms;
constexpr Duration kComplaintPeriod = 10s;
constexpr size_t kMostNamed = 8;
constexpr size_t kMostHeard = 64;

std::string names_of(const Turnout& turnout) {
  std::vector<std::string> names;
  for (const auto* members : {&turnout.absent, &turnout.emptied}) {
    for (const Member& member : *members)
      names.push_back(fmt::format("{} at {}", id_text(member.id), printable(member.address)));
  }
  if (names.size() > kMostNamed) {
    names[kMostNamed - 1] = fmt::format("{} more", names.size() - kMostNamed + 1);
    names.resize(kMostNamed);
  }
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace

bool Recovery::note_peers_map(EditRun tip) {
  const PartitionMap& map = *context_.map;
  if (tip.last < map.epoch || includes(map.lineage, {tip})) return false;
  if (std::ranges::count(heard_, tip, &Heard::tip) > 0) return true;
  if (heard_.size() == kMostHeard) heard_.pop_back();
  heard_.push_back({map.cluster, tip, context_.now()});
  return true;
}

// A head that was written for another etcd is a copy, and the original may still be in use. So is
// one on a member that has been made an etcd by itself, which keeps its id. A head of a higher
// epoch than a peer's map need not follow from it: it may have been put back.
Recovery::Verdict Recovery::judge(const Head& head, uint64_t etcd, uint32_t etcd_members,
                                  Time sent) const {
  if (head.epoch == 0) return Verdict::kEmpty;
  if (cluster() != 0 && head.cluster != cluster()) return Verdict::kForeign;
  const bool is_a_copy = (head.etcd != 0 && etcd != 0 && head.etcd != etcd) ||
                         (head.etcd_members > 1 && etcd_members == 1);
  const bool is_behind_a_peer = std::ranges::any_of(heard_, [&](const Heard& heard) {
    return heard.cluster == head.cluster && heard.at < sent && head.epoch <= heard.tip.last &&
           !includes(head.lineage, {heard.tip});
  });
  return saved_.admits(head.lineage) && !is_a_copy && !is_behind_a_peer ? Verdict::kGood
                                                                        : Verdict::kStale;
}

void Recovery::end(Time sent) {
  last_good_ = sent;
  std::erase_if(heard_, [&](const Heard& heard) { return heard.tip.last < context_.map->epoch; });
  if (began_ && saved_.map().epoch != 0 && vote_.cast) spdlog::info("etcd has the cluster's map");
  began_.reset();
  searched_.reset();
  vote_ = {};
  timers_ = {};
}

bool Recovery::may_start_cluster(const Reading& reading) const {
  return vote_.cast && cluster() == 0 && heard_.empty() &&
         charter_in(reading.charter, reading.etcd).founder == context_.self.incarnation;
}

Result<> Recovery::act(const Head& head, const Reading& reading) {
  const Verdict verdict = judge(head, reading.etcd, reading.etcd_members, reading.sent);
  if (!began_) {
    began_ = context_.now();
    searching_.hurry();
  }
  search();
  // Were it to erase that map, it could not tell etcd from a new one.
  if (verdict == Verdict::kStale && saved_.map().epoch == 0) {
    complain(
        "etcd has been restored from a snapshot; start a node that has its segment, or empty etcd "
        "if none is left");
    return {};
  }
  if (verdict == Verdict::kStale) {
    LH_PROBE("control.stale_map_erased");
    complain(
        fmt::format("etcd has gone back to a backup or an older map, of epoch {}", head.epoch));
    send({.guards = {reading.head}, .erases = {context_.keys.all()}});
    return {};
  }
  vote_ = {.cast = searched_ && !searched_->found};
  if (!vote_.cast) return {};
  LH_TRY(check_segment(verdict));
  const PartitionMap& map = saved_.map();
  vote_ = {
      .cast = true,
      .lineage = map.lineage,
      .floor = saved_.floor(),
      .top_term = top_term(map),
      .lost_partitions = map.lost_partitions,
      .changed = saved_.last_change(),
      .in_touch = last_good_ && *began_ - *last_good_ < kVouchGrace,
      .admitting = saved_.admitting(),
      .custody = custody_of(
          map, context_.self.id, [this](PartitionId id) { return saved_.last_version(id) != 0; })};
  if (!reading.complete) return {};
  if (cluster() == 0) {
    if (verdict == Verdict::kEmpty) await_cluster(reading);
    return {};
  }
  if (verdict == Verdict::kForeign) return stay_out();
  if (reading.charter.revision != 0) send({.erases = {{reading.charter.key}}});

  timers_.begin_round(context_.now());
  const Situation situation{decode_all<Presence>(reading.nodes), decode_all<Order>(reading.orders)};
  const Votes votes(map, situation);
  if (map.epoch == 0) {
    complain("etcd has lost the cluster's map, and this node's segment has no copy of it");
    return {};
  }
  // A member's farewell outlasts its objects, and only an editor would erase it.
  const auto has_objects = [&](const Presence& node) {
    return node.report.objects_of != 0 && !(node.stopped && node.report.objects_of == map.cluster);
  };
  if (!votes.any_has_objects() && std::ranges::any_of(situation.nodes, has_objects)) {
    complain("etcd has no map, and the nodes of another cluster have objects, so they go first");
    return {};
  }
  const Presence* leader = votes.leader();
  const Turnout turnout = votes.turnout();
  vote_.proposes = leader != nullptr && leader->member.incarnation == context_.self.incarnation &&
                   leader->vote.lineage == map.lineage && may_do_without(turnout);
  vote_.is_overruled = leader != nullptr && !includes(leader->vote.lineage, map.lineage);
  if (vote_.is_overruled) vote_.jobs = map.jobs;
  if (vote_.proposes || votes.any_proposes()) {
    LH_TRY(saved_.raise_floor(map.epoch + kRecoveryGap, !turnout.forgotten.empty()));
    vote_.floor = saved_.floor();
  }
  if (vote_.proposes && votes.all_are_bound()) put_back(votes, reading);
  complain("etcd has lost the cluster's map; the nodes are going to put it back");
  return {};
}

void Recovery::search() {
  if (!searching_.start(context_.now())) return;
  const auto is_good = [this, sent = context_.now()](const std::string& value, uint64_t etcd,
                                                     uint32_t members) {
    const std::optional<Head> head = decode_head(value);
    return head && judge(*head, etcd, members, sent) == Verdict::kGood;
  };
  context_.etcd.search(context_.keys.head(), is_good,
                       [this, began = began_](const Result<Search>& search) {
                         searching_.finish(context_.now() + kSearchPeriod);
                         if (began != began_ || !search.ok()) return;
                         searched_ = *search;
                         look_again_();
                       });
}

// A segment that holds no object may join any cluster.
Result<> Recovery::check_segment(Verdict verdict) {
  const bool renamed = saved_.cluster_name() != context_.name;
  if ((renamed || verdict == Verdict::kForeign) && objects_of_ == 0 && context_.map->epoch == 0) {
    saved_.leave_cluster();
    look_again_();
  } else if (renamed && verdict == Verdict::kEmpty) {
    return fail(Errc::kInvalidArgument,
                "cannot use the segment: it holds the objects of another cluster, named \"{}\"; "
                "start the node as before, or wipe it",
                printable(saved_.cluster_name()));
  }
  return saved_.map().epoch == 0 || verdict == Verdict::kForeign
             ? Result<>()
             : context_.check_copies(saved_.map());
}

void Recovery::await_cluster(const Reading& reading) {
  next_roll_call_ = context_.now() + kComplaintPeriod / 4;
  if (const auto members = members_among(reading.nodes); !members.empty()) {
    complain(fmt::format(
        "etcd has lost the cluster's map. This node waits for the members to put it back; see the "
        "log of the one at {}",
        printable(members[0])));
  } else if (const Charter charter = charter_in(reading.charter, reading.etcd);
             charter.grantor == 0 || (charter.founder != context_.self.incarnation &&
                                      context_.now() - *began_ > kComplaintPeriod)) {
    complain(fmt::format(
        "etcd has no cluster named \"{}\", so this node waits. For a new cluster, run `leasehold "
        "init` with the same --etcd and --name, and start --copies nodes. If etcd has lost its "
        "data, start the nodes that have their segments",
        context_.name));
  }
}

// For an etcd in which another cluster has been founded. A running member keeps its objects.
Result<> Recovery::stay_out() {
  if (objects_of_ == 0)
    return fail(Errc::kInvalidArgument, "etcd now holds a different cluster under this name");
  if (context_.map->epoch == 0) {
    return fail(Errc::kInvalidArgument,
                "cannot use the segment: it holds the objects of another cluster than the one in "
                "etcd; to keep them, stop that one's nodes and empty etcd, or else wipe it");
  }
  complain(
      "etcd holds a different cluster under this name; to keep this one, stop that one's nodes and "
      "empty etcd");
  return {};
}

// A member that is up may still be served by another etcd. So it is done without only if there is
// none, and nothing answers at its address.
bool Recovery::may_do_without(const Turnout& turnout) {
  const Time now = context_.now();
  const std::vector<Member> up = those_up(turnout.absent);
  const bool waited =
      turnout.absent.empty() ||
      timers_.age(Timers::Kind::kArrivals, turnout.absent.size(), up.size()) >= kColdStartWait;
  if (turnout.suffices && !up.empty() && pinging_.start(now)) {
    ping_each(context_, up, [this, now](const std::vector<Pong>& pongs) {
      pinging_.finish(now + kPeerTimeout);
      const auto answered = [](const Pong& pong) {
        return !pong.error || pong.error->reason == Reason::kAnotherNode;
      };
      quiet_until_ = std::ranges::any_of(pongs, answered) ? Time{0} : now + 3 * kPeerTimeout;
    });
  }
  if (turnout.suffices && waited && (up.empty() || (searched_->complete && now < quiet_until_)))
    return true;
  complain(fmt::format(
      "etcd has lost the cluster's map. To put it back, the nodes wait to hear from {}. Start "
      "each on its segment, or `leasehold forget` it if that is gone",
      names_of(turnout)));
  return false;
}

void Recovery::put_back(const Votes& votes, const Reading& reading) {
  LH_PROBE("control.map_put_back");
  const Keys& keys = context_.keys;
  const PartitionMap map = votes.recovered_map(put_back_id(context_.new_run()));
  if (top_term(map) > kMaxTerm) return complain(kOutOfTerms);
  Transaction transaction = store_map(keys, {}, 0, map, reading.etcd, reading.etcd_members);
  transaction.guards = {{.key = keys.head(), .revision = reading.head.revision}};
  transaction.erases.insert(transaction.erases.end(),
                            {keys.log_after(map.epoch), {keys.seat()}, {keys.charter()}});
  send(std::move(transaction));
}

void Recovery::send(Transaction transaction) {
  if (!sending_.start(context_.now())) return;
  context_.etcd.transact(std::move(transaction), [this](const Result<Outcome>& outcome) {
    sending_.finish(context_.now() + kRetryPeriod);
    if (outcome.ok()) return look_again_();
    complain("cannot write to etcd: " + outcome.error().message);
  });
}

void Recovery::complain(const std::string& text) {
  if (context_.now() < next_complaint_) return;
  next_complaint_ = context_.now() + kComplaintPeriod;
  spdlog::warn("{}", text);
}

}  // namespace leasehold::control
