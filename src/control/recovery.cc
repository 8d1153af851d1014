#include "control/recovery.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/probe.h"
#include "base/units.h"
#include "control/pings.h"
#include "wire/dial.h"

namespace leasehold::control {
namespace {

constexpr Duration kSearchPeriod = 500ms;
constexpr Duration kComplaintPeriod = 10s;
// For the rest of its cluster, when a starting node finds an empty cluster in the place of its own.
constexpr Duration kDisplacementWait = 2 * kColdStartWait;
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

// A head that was written for another etcd is a copy, and the original may still be in use. One of
// a higher epoch than a peer's map need not follow from it: it may have been put back.
Recovery::Verdict Recovery::judge(const Head& head, uint64_t etcd, Time sent) const {
  if (head.epoch == 0) return Verdict::kEmpty;
  if (cluster() != 0 && head.cluster != cluster()) return Verdict::kForeign;
  const bool is_a_copy = head.etcd != 0 && etcd != 0 && head.etcd != etcd;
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
  strands_objects_ = yields_ = false;
}

Result<> Recovery::act(const Head& head, const Reading& reading) {
  const Verdict verdict = judge(head, reading.etcd, reading.sent);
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
  vote_ = {.cast = true,
           .lineage = map.lineage,
           .floor = saved_.floor(),
           .top_term = top_term(map),
           .lost_partitions = map.lost_partitions,
           .changed = saved_.last_change(),
           .in_touch = last_good_ && *began_ - *last_good_ < kVouchGrace,
           .strands_objects = strands_objects_};
  if (cluster() == 0 || !reading.complete) return {};

  timers_.begin_round(context_.now());
  const Situation situation{decode_all<Presence>(reading.nodes), decode_all<Order>(reading.orders)};
  LH_TRY(make_way(verdict, situation));
  if (yields_) return {};
  const Votes votes(map, situation);
  const bool has_claim =
      (objects_of_ != 0 || votes.any_has_objects()) && saved_.cluster_name() == context_.name;
  const std::optional<Remnant> remnant = has_claim ? find_remnant(map, situation) : std::nullopt;
  if (remnant && remnant->outvoted && !displace(*remnant, head, reading)) return {};
  if (verdict == Verdict::kForeign) {
    const Result<bool> displaces =
        may_displace(head, situation, votes, remnant && remnant->cluster == head.cluster);
    LH_TRY(displaces);
    if (!*displaces) return {};
  }
  if (map.epoch == 0) {
    complain("etcd has lost the cluster's map, and this node's segment has no copy of it");
    return {};
  }
  const auto has_objects = [](const Presence& node) { return node.report.objects_of != 0; };
  if (!votes.any_has_objects() && std::ranges::any_of(situation.nodes, has_objects)) {
    complain("etcd has no map, and the nodes of another cluster have objects, so they go first");
    return {};
  }
  const Presence* leader = votes.leader();
  const Turnout turnout = votes.turnout();
  vote_.proposes = leader != nullptr && leader->member.incarnation == context_.self.incarnation &&
                   leader->vote.lineage == map.lineage && may_do_without(turnout);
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
  const auto is_good = [this, sent = context_.now()](const std::string& value, uint64_t etcd) {
    const std::optional<Head> head = decode_head(value);
    return head && judge(*head, etcd, sent) == Verdict::kGood;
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

// It stays registered until the other map is back, so that no member is awaited at its address.
Result<> Recovery::make_way(Verdict verdict, const Situation& situation) {
  const auto displaces_it = [&](const Presence& node) {
    return !node.stopped && node.vote.displaces == cluster();
  };
  vote_.yields = yields_ = std::ranges::any_of(situation.nodes, displaces_it) ||
                           (yields_ && verdict == Verdict::kForeign);
  if (!yields_) return {};
  if (verdict != Verdict::kForeign) {
    complain("this node's cluster was started in the place of a larger one, which is back");
    return {};
  }
  return fail(Errc::kInvalidArgument, "this node's cluster has made way for a larger one; {}",
              objects_of_ == 0 ? "start it again" : "wipe its segment, and start it again");
}

// Says whether it is out of the way. Its nodes read the votes once they find its map gone.
bool Recovery::displace(const Remnant& remnant, const Head& head, const Reading& reading) {
  vote_.displaces = remnant.cluster;
  vote_.strands_objects = strands_objects_ |= remnant.has_objects;
  if (head.epoch == 0 || head.cluster != remnant.cluster) return remnant.has_yielded;
  complain("a few nodes have started a cluster in the place of this one; it is going to make way");
  send({.guards = {reading.head}, .erases = {context_.keys.map()}});
  return false;
}

// New nodes cannot tell an etcd that has lost its data from a new one, and start a cluster there.
// It makes way, unless it has stored something. A member that holds objects never gives up, nor
// does a starting node that may yet outvote a remnant.
Result<bool> Recovery::may_displace(const Head& head, const Situation& situation,
                                    const Votes& votes, bool is_remnant) {
  bool seen = false;
  for (const Presence& node : situation.nodes) {
    seen |= node.cluster == head.cluster;
    if (node.report.objects_of == head.cluster) rival_in_use_ = head.cluster;
  }
  const bool in_use = rival_in_use_ == head.cluster;
  if (!is_remnant && (objects_of_ == 0 || context_.map->epoch == 0) &&
      (in_use || context_.now() - *began_ > kDisplacementWait)) {
    if (objects_of_ == 0)
      return fail(Errc::kInvalidArgument, "etcd now holds a different cluster under this name");
    return fail(Errc::kInvalidArgument,
                "cannot use the segment: it holds the objects of another cluster than the one in "
                "etcd; start the node as before, or wipe it");
  }
  if (seen && !in_use && votes.any_has_objects() && saved_.cluster_name() == context_.name)
    return timers_.age(Timers::Kind::kMembership, head.cluster) >= kReregisterTime;
  complain(fmt::format(
      "etcd holds a different cluster under this name; to keep this one, {}",
      is_remnant ? "start most of its members" : "stop that one's nodes and empty etcd"));
  return false;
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
        return !pong.error || pong.error->message == wire::another_is_there().message;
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
  Transaction transaction = store_map(keys, {}, 0, map, reading.etcd);
  transaction.guards = {{.key = keys.head(), .revision = reading.head.revision}};
  transaction.erases.insert(transaction.erases.end(), {keys.log_after(map.epoch), {keys.seat()}});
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
