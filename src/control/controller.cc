#include "control/controller.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/probe.h"
#include "control/planner/draft.h"
#include "control/planner/machines.h"
#include "control/planner/witnesses.h"

namespace leasehold::control {
namespace {

constexpr int kMostSlowPolls = 5;  // Each doubles the longest wait.
constexpr Duration kWarningPeriod = 10s;
constexpr Duration kEtcdSilence = 1s;  // After which it counts as out of reach.

// The ranges of a poll.
enum Read : uint8_t { kHead, kLog, kSeat, kSelf, kNotice, kCharter, kNodes, kOrders, kNotices };

Entry only(std::vector<Entry>& entries) {
  return entries.empty() ? Entry{} : std::move(entries[0]);
}

}  // namespace

Controller::Controller(const ClusterOptions& options, const Member& self, const Clock& clock,
                       Etcd& etcd, Peers& peers, DataPlane& data, Storage storage)
    : context_{self,
               static_cast<uint8_t>(options.copies),
               options.name,
               Keys(options.name),
               etcd,
               peers,
               ForwardTime(clock),
               options.wall_clock,
               std::max(options.suspect_after.value_or(0s), kPingTimeout)},
      clock_(clock),
      data_(data),
      room_(context_, storage),
      is_swept_(storage.is_swept),
      is_hung_(storage.is_hung),
      saved_(options.name, self, std::move(storage), data),
      registration_(context_, [this](const Error& error) { note_failure(error); }),
      editor_(
          context_, [this] { poll_for_edit(); },
          [this](const std::vector<Member>& admitted) {
            return survives(saved_.note_admissions(admitted));
          }),
      freshness_(context_, {.adopt =
                                [this](PartitionMap map) {
                                  if (active()) adopt(std::move(map));
                                },
                            .time_changed = [this] { extend_service(); },
                            .look_again = [this] { poll_for_edit(); }}),
      presence_{.member = self,
                .copies = context_.copies,
                .rejoin_wait = options.rejoin_wait.value_or(0s)} {
  survives(saved_.open());
  presence_.ancestry = saved_.ancestry();
  presence_.damage = data.damage();
}

bool Controller::survives(Result<> result) {
  if (result.ok()) return true;
  spdlog::critical("{}", result.error().message);
  health_ = std::move(result);
  return false;
}

void Controller::tick(Duration overslept) {
  orders_.tick();
  extend_service();
  advance_departure();
  if (!active()) return;
  const Time now = context_.now();
  if (now - kEtcdSilence + kPollPeriod > unanswered_since_) etcd_reachable_ = false;
  if (overslept > kPingPeriod) alert_until_ = now + kCalmPollPeriod;  // It may be challenged.
  if ((now >= editor_.wake_time() && etcd_reachable_) || (now >= next_poll_ && !is_calm()))
    polling_.hurry();
  poll();
  contact_.tick();
  consider_stop();
  freshness_.tick();
  wards_.tick();
  detector_.tick(!presence_.report.unreachable.empty());
  survey_.tick(has_trouble());
  lags_.tick(presence_.report);
  readiness_.update(!reach_.unreached());
  if (Result<> alone = succession_.tick(); !alone.ok()) health_ = std::move(alone);
  note_pace(overslept);
  resume_writes();
  gather_report();
  publish();
}

void Controller::pulse(Duration overslept) {
  if (!active()) return;
  freshness_.ask_sponsors();
  wards_.tick();
  note_pace(overslept);
  if (!has_long_lapsed()) registration_.renew(is_calm());
}

bool Controller::has_long_lapsed() {
  return context_.now() - std::max(last_read_, freshness_.serve_until()) > kLongestLapse;
}

void Controller::report() {
  if (!active() || context_.now() < next_report_) return;
  gather_report();
  publish();
}

void Controller::gather_report() {
  const Time now = context_.now();
  if (now < next_report_) return;
  next_report_ = now + (repairing_ ? std::min(next_look(now - context_.adopted_at), kRetryPeriod)
                                   : kRetryPeriod);
  // A node that hovers about half full must not keep writing to etcd.
  const bool may_be_roomy = presence_.report.roomy || repairing_;
  presence_.report = data_.report();
  presence_.report.roomy &= may_be_roomy;
  presence_.report.unreachable = complaints_.screen(presence_.report.unreachable);
  presence_.swept = awaiting_displaced(*context_.map, context_.self.id);
  std::erase_if(presence_.swept, [this](PartitionTerm each) { return !is_swept_(each.partition); });
  presence_.room = room_.assess(presence_.report);
  for (const NodeId peer : presence_.report.unreachable) complained_at_[peer] = now;
  std::erase_if(complained_at_,
                [&](const auto& entry) { return now - entry.second > kComplaintEcho; });
}

// A single suspect may only be busy, and must not be pinged by every node for that.
bool Controller::has_trouble() const {
  const Member* self = context_.listed();
  return !presence_.report.unreachable.empty() || presence_.suspects.size() > 1 ||
         !presence_.survey.denied.empty() || (self != nullptr && self->shunned);
}

// Whether etcd is unlikely to have news that its watch would not bring. The map's author keeps in
// close touch, since those that cannot reach etcd ask it.
bool Controller::is_calm() {
  return freshness_.is_sponsored() && !freshness_.is_behind() && context_.now() >= alert_until_ &&
         !editor_.seated() && !editor_.seat_is_empty() &&
         context_.map->author != context_.self.id && registration_.is_in_order() && !departure_ &&
         !recovery_.under_way() && peers_ == PeerCheck::kPassed && detector_.trusts_all() &&
         presence_.unheard.empty() && !has_trouble();
}

void Controller::note_pace(Duration overslept) {
  stalls_.note(overslept);
  const bool was_stalling = std::exchange(presence_.pace, stalls_.pace()) == Pace::kStalling;
  if (was_stalling == (presence_.pace == Pace::kStalling)) return;
  was_stalling ? spdlog::info("this node has stopped stalling")
               : spdlog::warn("this node is stalling: it gets to run less than half of the time");
}

void Controller::poll_soon() {
  polling_.hurry();
  poll();
}

void Controller::poll_for_edit() {
  edit_is_unread_ = true;
  poll_soon();
}

// A node that restarts reads only what it has missed, and each entry of the log once.
std::shared_ptr<const PartitionMap> Controller::newest_known() const {
  if (freshness_.held_back()) return freshness_.held_back();
  return context_.map->epoch == 0 && trusts_saved_map_ ? saved_.shared_map() : context_.map;
}

void Controller::poll() {
  const Time sent = context_.now();
  if (!active() || !polling_.start(sent)) return;
  edit_is_unread_ = false;
  next_poll_ = kNever;
  unanswered_since_ = std::min(unanswered_since_, sent);
  freshness_.note_poll(sent);
  const Keys& keys = context_.keys;
  const std::shared_ptr<const PartitionMap> base = newest_known();
  std::vector<KeyRange> reads{{keys.head()},
                              keys.log_after(base->epoch),
                              {keys.seat()},
                              {keys.node(context_.self)},
                              {keys.notice(context_.self.incarnation)}};
  if (editor_.seated() || recovery_.under_way()) reads.push_back({keys.charter()});
  if (editor_.seated() || recovery_.needs_everyone())
    reads.insert(reads.end(), {keys.nodes(), keys.orders(), keys.notices()});
  context_.etcd.transact({.reads = std::move(reads)},
                         [this, sent, base, held = context_.map](Result<Outcome> outcome) {
                           if (held == context_.map)
                             return take_reading(sent, *base, std::move(outcome));
                           polling_.finish(sent);  // Another map has overtaken this one.
                         });
}

void Controller::take_reading(Time sent, const PartitionMap& base, Result<Outcome> outcome) {
  // Nodes that start together, and ask again at once, could keep etcd's link too full for any.
  const bool too_slow = !outcome.ok() && !contacted_ && context_.now() - sent >= kPeerTimeout / 2;
  slow_polls_ = too_slow ? std::min(slow_polls_ + 1, kMostSlowPolls) : 0;
  if (!outcome.ok()) {
    note_failure(outcome.error());
    const Duration spread = kRetryPeriod * (1 << slow_polls_);
    const Duration share = spread * static_cast<int64_t>(context_.self.incarnation % 64) / 64;
    return polling_.finish(too_slow ? context_.now() + share : sent + kRetryPeriod);
  }
  const bool was_urgent = editor_.is_urgent();
  if (active()) survives(digest(sent, base, *std::move(outcome)));
  polling_.finish(sent + kCalmPollPeriod);
  next_poll_ = sent + kPollPeriod;
  // Reports that came meanwhile wait for the next tick, which bounds the rate of polls, unless
  // calls are waiting for them. They do wait while the copies of a chain have different maps.
  if (was_urgent || edit_is_unread_) poll();
}

Result<> Controller::digest(Time sent, const PartitionMap& base, Outcome outcome) {
  if (contacted_ && !etcd_reachable_) spdlog::info("etcd answers again");
  const Time now = context_.now();
  if (now - last_read_ > kEtcdSilence && now >= freshness_.serve_until() &&
      peers_ == PeerCheck::kPassed)
    peers_ = PeerCheck::kDue;
  contacted_ = etcd_reachable_ = true;
  last_read_ = now;
  unanswered_since_ = kNever;
  registration_.observe(only(outcome.reads[kSelf]), sent);

  Reading reading{.sent = sent,
                  .etcd = outcome.etcd,
                  .etcd_members = outcome.etcd_members,
                  .head = only(outcome.reads[kHead]),
                  .seat = only(outcome.reads[kSeat]),
                  .complete = outcome.reads.size() > kOrders};
  if (reading.complete) {
    reading.nodes = std::move(outcome.reads[kNodes]);
    reading.orders = std::move(outcome.reads[kOrders]);
    reading.notices = std::move(outcome.reads[kNotices]);
  }
  if (outcome.reads.size() > kCharter) reading.charter = only(outcome.reads[kCharter]);
  const std::optional<Head> head = decode_head(reading.head.value);
  if (!head) {
    return fail(Errc::kInvalidArgument, "etcd's key {} is not in this version's format",
                context_.keys.head());
  }
  reading.log_bytes = head->log_bytes;
  reading.etcd_has_grown = head->etcd_members <= 1 && outcome.etcd_members > 1;
  if (sent < peers_checked_) {  // It may be behind a peer's map, through no fault of etcd's.
    polling_.hurry();
    return {};
  }
  recovery_.note_objects_of(data_.report().objects_of);
  if (recovery_.judge(*head, outcome.etcd, outcome.etcd_members, sent) ==
      Recovery::Verdict::kGood) {
    recovery_.end(sent);
    LH_TRY(follow(*head, base, outcome.reads[kLog]));
    if (head->epoch > context_.map->epoch) return {};  // The map is being held back.
    if (peers_ == PeerCheck::kDue) check_peers(head->format);
    if (peers_ != PeerCheck::kPassed) return {};
    may_register_ = true;
  } else {
    LH_TRY(recover(*head, reading));
    if (head->epoch != 0 || !recovery_.may_start_cluster(reading)) {
      editor_.stand_down();
      return {};
    }
  }
  editor_.observe(reading);
  if (head->epoch != 0)
    freshness_.read_from_etcd(sent, editor_.outsider_seated(), only(outcome.reads[kNotice]));
  extend_service();
  watch();
  publish();
  advance_departure();
  if (const auto age = registration_.age();
      age && !ordered_to_stop_ && !(departure_ && departure_->is_over()))
    editor_.act(reading, registration_.lease(), *age);
  return {};
}

// A node that has restarted takes up its saved map, so that an operator can name its members.
Result<> Controller::recover(const Head& head, const Reading& reading) {
  LH_TRY(recovery_.act(head, reading));
  if (!recovery_.vote().cast) return {};
  if (head.epoch == 0 && context_.map->epoch == 0 && saved_.map().epoch != 0)
    freshness_.offer(saved_.map());
  may_register_ |= head.epoch == 0 || recovery_.cluster() != 0;
  presence_.report = data_.report();
  extend_service();
  publish();
  return {};
}

Result<> Controller::follow(const Head& head, const PartitionMap& base,
                            const std::vector<Entry>& log) {
  if (head.epoch == context_.map->epoch ||
      (freshness_.held_back() && head.epoch == freshness_.held_back()->epoch))
    return {};
  if (base.epoch != context_.map->epoch &&
      (head.cluster != base.cluster || !surely_includes(head.lineage, base.lineage))) {
    trusts_saved_map_ = false;
    polling_.hurry();
    return {};
  }
  Result<PartitionMap> map = replay(base, log);
  LH_TRY(map);
  if (map->epoch != head.epoch) return fail(Errc::kInvalidArgument, "the map in etcd is cut short");
  LH_TRY(context_.check_copies(*map));
  LH_TRY(check_rack(*map, context_.self));
  map->lineage = head.lineage;
  if (head.format != kRecordFormat && peers_ == PeerCheck::kPassed) peers_ = PeerCheck::kDue;
  contact_.note_offer(*map);
  freshness_.offer(*std::move(map));
  return {};
}

// A node that is new, or has been out of touch, may have only its peers' word that etcd has gone
// back. And as the editor, it would write records that stop every node of an earlier release.
void Controller::check_peers(uint32_t record_format) {
  peers_ = PeerCheck::kUnderWay;
  ping_enough(context_, [this, record_format](const std::vector<Pong>& pongs) {
    contact_.note_answers(pongs);
    peers_ = PeerCheck::kPassed;
    for (const Pong& pong : pongs) {
      if (pong.denies_secret()) {
        survey_.take_request();
        survey_.note(pong);
      }
      if (recovery_.note_peers_map(pong.map)) peers_checked_ = context_.now();
      if (record_format != kRecordFormat && context_.listed() == nullptr && pong.error &&
          pong.error->code == Errc::kInvalidArgument)
        health_ = *pong.error;
    }
    poll_soon();
  });
}

// Also works out what the editor is waiting to hear from this node.
void Controller::adopt(PartitionMap map) {
  if (map.lineage != saved_.map().lineage && !saved_.admits(map.lineage)) return;
  auto next = std::make_shared<const PartitionMap>(std::move(map));
  if (!survives(saved_.keep(next))) return;
  log_changes(*context_.map, *next);
  if (lacks_witnesses(*next, context_.self.id) &&
      !lacks_witnesses(*context_.map, context_.self.id)) {
    spdlog::warn(
        "this node waits to join: too few members are up to remember it. Start those that are "
        "down, or `leasehold forget` each that is gone");
  }
  context_.adopted_at = context_.now();
  resume_at_ = is_handing_over(*next) ? context_.now() + kLongestQuiet : kNever;
  data_.adopt(next);
  context_.map = std::move(next);  // No sooner, or a pulse could serve the old map on its strength.
  note_last_versions();
  room_.note_map();
  wards_.note_map();
  consider_stop();

  const PartitionMap& adopted = *context_.map;
  const Member* self = context_.listed();
  presence_.leaving.clear();
  repairing_ = false;
  next_report_ = {};
  latest_service_ = self != nullptr && self->suspected != 0
                        ? std::min(latest_service_, freshness_.serve_until())
                        : kNever;
  if (self == nullptr) return;
  for (const Member& member : adopted.members) {  // See planner/singles.cc.
    if (!member.up && adopted.has_singles())
      presence_.adopted = std::max(presence_.adopted, member.changed);
  }
  presence_.adopted = std::max(presence_.adopted, adopted.cold_since);
  if (!presence_.last_versions.empty())
    presence_.adopted = std::max(presence_.adopted, self->changed);
  for (const Member& member : adopted.members) {
    if (is_candidate(member) || (!member.up && member.sponsors.include(self->incarnation)))
      presence_.adopted = std::max(presence_.adopted, member.changed);
  }
  const auto index = static_cast<MemberIndex>(self - adopted.members.data());
  const uint32_t confirmed = presence_.adopted;
  const auto matters = [index](const Partition& each) {
    return each.fallback.announced_in != 0 || holds(each, index);
  };
  for (const PartitionId id : adopted.partitions.where(matters)) {
    const Partition& partition = adopted.partitions[id];
    presence_.adopted = std::max(presence_.adopted, partition.fallback.announced_in);
    if (!holds(partition, index)) continue;
    repairing_ |= !partition.dormant.empty() || partition.handover;
    for (const OldCopy& old : partition.fallback.old_copies)
      presence_.adopted = std::max(presence_.adopted, old.left_in);
    for (const Copy& copy : partition.chain) {
      const Member& member = adopted.members[copy.member];
      repairing_ |= is_joining(copy);
      if (!member.up) presence_.adopted = std::max(presence_.adopted, member.changed);
      if (copy.member == index && copy.state != CopyState::kInSync) {
        presence_.leaving.push_back({id, partition.term});
      }
    }
  }
  // Writes followed the last map until after this one was saved. A snapshot from then lacks them.
  if (presence_.adopted != confirmed) survives(saved_.save());
}

// See stopping.cc. A process that has yet to be admitted stops with the member that it has found
// running.
void Controller::consider_stop() {
  const Member* self = context_.listed();
  if (self == nullptr) {
    ordered_to_stop_ = std::ranges::any_of(context_.map->members, [this](const Member& member) {
      return member.stopped && contact_.has_met(member);
    });
  }
  if (self == nullptr || !self->stopped || ordered_to_stop_) return;
  if (presence_.outstays == self->changed && !self->forced) return;
  ordered_to_stop_ = self->forced || !saved_.would_lose_objects();
  if (ordered_to_stop_) return;
  presence_.outstays = self->changed;
  spdlog::warn(
      "this node does not stop with its cluster, since it has no segment and its kept objects "
      "would be lost; `leasehold stop --force` ends it");
}

// See last_chains.cc and lost_layers.cc.
void Controller::note_last_versions() {
  presence_.last_versions.clear();
  const PartitionMap& map = *context_.map;
  const auto index = map.find(context_.self.id);
  if (!index) return;
  const bool is_up = context_.listed() != nullptr && map.members[*index].up;
  const auto serves = [&](const Copy& copy) {
    return !is_joining(copy) && map.members[copy.member].up;
  };
  const auto has_stopped = [&](const Partition& partition) {
    return holds(partition.chain, *index)
               ? !is_up || std::ranges::none_of(partition.chain, serves)
               : !partition.dormant.empty() && has_data(partition, *index);
  };
  for (const PartitionId id : map.partitions.where(has_stopped))
    presence_.last_versions.push_back({id, data_.last_version(id)});
}

// A handover that etcd is not there to end would hold up its partition's writes for as long.
void Controller::resume_writes() {
  if (context_.now() < resume_at_) return;
  resume_at_ = kNever;
  LH_PROBE("control.handovers_waived");
  auto map = std::make_shared<PartitionMap>(*context_.map);
  for (Partition& partition : map->partitions) partition.handover = false;
  data_.adopt(std::move(map));
}

void Controller::watch() {
  if (watching_all_ == editor_.seated()) return;
  watching_all_ = editor_.seated();
  context_.etcd.watch(editor_.seated() ? context_.keys.all() : context_.keys.map(),
                      [this] { editor_.seated() ? poll_soon() : poll_for_edit(); });
}

// A node registers only once it has seen that its options suit the cluster. Keep-alives get through
// where reads are too slow to be of use, so one that cannot serve must stop them to be replaced.
void Controller::publish() {
  if (!contact_.may_join()) return;
  if (!may_register_ || !active() || succession_.may_be_a_clone() || has_long_lapsed() ||
      !survives(saved_.enlist()))
    return;
  presence_.cluster = recovery_.cluster();
  presence_.vote = recovery_.vote();
  presence_.progress = saved_.progress();
  presence_.adopted = std::max(presence_.adopted, succession_.outlived());
  presence_.reconnected = freshness_.reconnected();
  presence_.refusing = detector_.refusing();
  presence_.suspects = detector_.suspects();
  presence_.survey = survey_.report();
  presence_.evidence.ended = detector_.ended();
  presence_.evidence.silent = detector_.silent();
  presence_.unreached = reach_.unreached();
  presence_.laggard = lags_.laggard();
  presence_.unheard = wards_.unheard();
  presence_.late = wards_.late();
  registration_.maintain(presence_, is_calm());
  joined_ |= registration_.age().has_value();
}

// Worked out afresh from the data plane's clock each time, in case that clock has stepped back.
void Controller::extend_service() {
  const Time reading = clock_.now();
  const Duration left = std::min(freshness_.serve_until(), latest_service_) - context_.now();
  const Member* self = context_.listed();
  const bool may_serve = active() && self != nullptr && self->up;
  const Time deadline = may_serve && left > 0s ? reading + left : Time{0};
  if (std::chrono::abs(deadline - deadline_) < 1ms) return;
  deadline_ = deadline;
  data_.serve_until(deadline);
}

// Wrong settings are fatal at the start. Later they are more likely etcd's, and may be put right.
void Controller::note_failure(const Error& error) {
  alert_until_ = context_.now() + kCalmPollPeriod;
  if (error.code != Errc::kUnavailable && !joined_) health_ = error;
  if (context_.now() < next_warning_) return;
  next_warning_ = context_.now() + kWarningPeriod;
  spdlog::warn("etcd: {}", error.message);
}

Result<nlohmann::json> Controller::accept(std::string_view json) const {
  auto request = nlohmann::json::parse(json, nullptr, false);
  if (!request.is_object()) return fail(Errc::kInvalidArgument, "expected a JSON object");
  if (!active()) return fail(Errc::kUnavailable, "this node is stopping");
  return request;
}

std::string Controller::answer_ping(const nlohmann::json& request, uint64_t kept_bytes) {
  contact_.note_call(request.contains("own"));
  if (request.contains("survey")) survey_.take_request();
  const std::optional<Comparison> asked = comparison_in(request);
  return pong_text(kept_bytes, context_.map->lineage, departure_.has_value(), is_hung_(),
                   asked ? std::optional(lags_.answer(*asked)) : std::nullopt,
                   asked && asked->is_large);
}

Result<std::string> Controller::answer_for_health(std::string_view json) {
  const Result<nlohmann::json> request = accept(json);
  LH_TRY(request);
  const nlohmann::json op = request->value("op", nlohmann::json());
  if (op == "sponsor") return wards_.answer(*request, presence_.evidence.departing);
  if (op == "ping") return answer_ping(*request, presence_.report.kept_bytes);
  return fail(Errc::kInvalidArgument, "expected a health check");
}

void Controller::handle(std::string_view json, Callback<std::string> done) {
  const Result<nlohmann::json> accepted = accept(json);
  if (!accepted.ok()) return done(accepted.error());
  const nlohmann::json& request = *accepted;
  const nlohmann::json op = request.value("op", nlohmann::json());
  if (op == "vouch") contact_.note_call(request.contains("own"));
  if (op == "call_back") return done(contact_.call_back(request));
  if (op == "vouch") return done(freshness_.answer(request));
  if (op == "sponsor") return done(answer_for_health(json));
  if (op == "ping") return done(answer_ping(request, data_.report().kept_bytes));
  if (op == "unreached") return done(reach_.take_complaint(request));
  if (op == "map") return done(freshness_.share_map());
  if (op == "placement") return done(describe_placement(*context_.map).dump());
  orders_.take(request, std::move(done));
}

void Controller::depart(const std::function<void()>& done) {
  const auto announce = [this] {
    if (!active()) return;
    presence_.evidence.departing = true;
    // As for a farewell, its progress lets the map tell an earlier copy of the segment.
    if (survives(saved_.save())) publish();
  };
  if (departure_) return done();
  departure_.emplace(context_, data_, announce, done);
  advance_departure();
}

void Controller::advance_departure() {
  if (departure_) departure_->advance(active() && etcd_reachable_ && !recovery_.under_way());
}

void Controller::stop(const std::function<void()>& done) {
  stopped_ = true;
  data_.serve_until(deadline_ = Time{0});
  if (registration_.lease() == 0) return done();
  if (saved_.save().ok()) presence_.progress = saved_.progress();
  presence_.last_versions.clear();
  for (PartitionId id = 0; id < kAllPartitions; ++id) {
    if (const Version last = data_.last_version(id)) presence_.last_versions.push_back({id, last});
  }
  const Transaction farewell = registration_.farewell(presence_);
  Transaction with_seat = farewell;
  editor_.resign(with_seat);
  context_.etcd.transact(
      std::move(with_seat), [this, farewell, done](const Result<Outcome>& first) {
        if (!first.ok() || first->applied) return done();
        context_.etcd.transact(farewell, [done](const Result<Outcome>&) { done(); });
      });
}

Status Controller::status() const {
  const bool has_etcd = etcd_reachable_ && (!recovery_.under_way() || recovery_.cluster() == 0);
  Status status{context_.map, context_.copies, editor_.seated() && has_etcd,
                has_etcd && !registration_.cannot_renew(), health_};
  status.stopped = ordered_to_stop_;
  status.stop_refused_in = presence_.outstays;
  status.caught_up = readiness_.caught_up() && contact_.made();
  status.stalling = presence_.pace == Pace::kStalling;
  for (const auto& [peer, time] : complained_at_) status.silent.insert(peer);
  for (const NodeId peer : detector_.unanswering()) status.silent.insert(peer);
  for (const Member& member : context_.map->members) {  // The process that this one follows.
    if (member.incarnation != context_.self.incarnation &&
        (member.id == context_.self.id || member.address == context_.self.address))
      status.silent.insert(member.id);
  }
  return status;
}

}  // namespace leasehold::control
