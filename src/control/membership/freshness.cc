#include "control/membership/freshness.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/probe.h"
#include "control/membership/pings.h"
#include "control/planner/planner.h"

namespace leasehold::control {
namespace {

using nlohmann::json;

constexpr Duration kReconnectPeriod = 500ms;
constexpr Duration kSponsoredVouchAfter = 2 * kCalmPollPeriod;

std::string view_text(const PartitionMap& map, const Member& member) {
  const uint64_t run = map.lineage.empty() ? 0 : map.lineage.back().id;
  return fmt::format("{:x}/{:x}/{}/{:x}", map.cluster, run, map.epoch, member.incarnation);
}

// Empty unless the field is in base 64.
std::string bytes_in(const json& field) {
  std::string bytes;
  if (field.is_string()) absl::Base64Unescape(field.get<std::string>(), &bytes);
  return bytes;
}

// Two members are enough to give up a single partition. See planner/singles.cc.
bool may_leave_one_out(const PartitionMap& map) {
  return is_large_enough_to_leave_one_out(map) &&
         std::ranges::count(map.members, false, &Member::up) + 1 <
             (map.has_singles() ? std::min<uint8_t>(map.copies, 2) : map.copies);
}

}  // namespace

Freshness::Freshness(Context& context, Events events)
    : context_(context),
      events_(std::move(events)),
      sponsorship_(context, {.answered =
                                 [this](const Member& sponsor, uint32_t epoch) {
                                   note_epoch(sponsor, epoch);
                                   take_word();
                                 },
                             .notice_written = events_.look_again,
                             .notice_given_up =
                                 [this] {
                                   confirmed_until_ = {};
                                   events_.time_changed();
                                 }}),
      started_(context.now()) {}

// An earlier process here may have made a promise just before this one started.
void Freshness::offer(PartitionMap map) {
  const Member& self = context_.self;
  const auto is_predecessor = [&](const Member& member) {
    return (member.id == self.id || member.address == self.address) &&
           member.incarnation != self.incarnation;
  };
  if (is_large_enough_to_leave_one_out(map) &&
      std::any_of(map.members.begin(), map.members.end(), is_predecessor))
    promised_until_ = std::max(promised_until_, started_ + kFenceWait);
  if (held_back_ && held_back_->epoch > map.epoch) map = *held_back_;
  held_back_.reset();
  if (context_.now() < promised_until_) {
    held_back_ = std::make_shared<const PartitionMap>(std::move(map));
    return;
  }
  left_out_.reset();
  events_.adopt(std::move(map));
  sponsorship_.tick();
}

void Freshness::read_from_etcd(Time sent, bool outsider_seated, const Entry& notice) {
  read_ = sent;
  polled_since_.reset();
  left_out_.reset();
  if (!outsider_seated) grace_end_ = sent + kVouchGrace;
  if (sponsorship_.observe(notice)) {
    if (sponsorship_.has_all_sponsors()) LH_PROBE("control.served_on_notice");
    confirmed_until_ = std::max(confirmed_until_, sent + kFreshness);
  }
  take_word();
}

// etcd may have lost a notice unseen, so vouching is no substitute for the sponsors.
void Freshness::note_vouching(Time instant, bool by_all) {
  std::optional<Time>& latest = by_all ? vouched_ : promised_;
  latest = std::max(latest, std::optional(instant));
  if (by_all && !sponsorship_.has_all_sponsors())
    confirmed_until_ = std::max(confirmed_until_, std::min(instant + kFreshness, grace_end_));
  take_word();
}

void Freshness::take_word() {
  if (const std::optional<Time> word = sponsorship_.word(); word && read_) {
    const Time limit = std::max(*read_ + kSponsoredTime,
                                std::min(vouched_.value_or(*read_) + kSponsoredTime, grace_end_));
    sponsored_until_ = std::max(sponsored_until_, std::min(*word + kFreshness, limit));
  }
  events_.time_changed();
}

Time Freshness::serve_until() const {
  return std::max({confirmed_until_, sponsored_until_,
                   promised_ ? std::min(*promised_ + kFreshness, grace_end_) : Time{0}});
}

// The gatherer answers for nodes that have no sponsors too.
bool Freshness::needs_vouching() const {
  const Time now = context_.now();
  const bool can_wait = is_sponsored() && gatherer() != context_.listed() &&
                        now - *confirmed() < kSponsoredVouchAfter;
  return !can_wait && now - *std::max(confirmed(), promised_) >= kVouchAfter;
}

void Freshness::tick() {
  const Time now = context_.now();
  if (held_back_ && now >= promised_until_) offer(*std::exchange(held_back_, nullptr));
  sponsorship_.tick();
  if (held_back_) return;
  const bool late = read_ && polled_since_ && now - *polled_since_ >= kVouchAfter - kPollPeriod;
  if (late) catch_up();
  const Member* self = context_.listed();
  if (self == nullptr) return;
  if (self->shunned && reconnected_ != self->changed && asking_.start(now))
    return try_reconnecting(self->changed);
  if (!late || !self->up || !needs_vouching()) return;
  const Member* speaker = gatherer();
  if (speaker == nullptr || !asking_.start(now)) return;
  speaker == self ? gather_word() : ask_gatherer(*speaker);
}

// A cut may stop only the calls that come in. The node would then return, and hold up writes anew.
void Freshness::try_reconnecting(uint32_t epoch) {
  ask_everyone([this, epoch, since = context_.now() - 2 * kReconnectPeriod](const Tally& tally) {
    asking_.finish(context_.now() + kReconnectPeriod);
    const auto calls_back = [&](const Member& peer) {
      const auto last = called_back_at_.find(peer.id);
      return !peer.up || (last != called_back_at_.end() && last->second >= since);
    };
    if (tally.silent.empty() && std::ranges::all_of(context_.map->members, calls_back))
      reconnected_ = epoch;
  });
}

void Freshness::call_back(NodeId caller) {
  const auto index = context_.map->find(caller);
  if (!index || !context_.map->members[*index].shunned) return;
  json request = request_for(context_.map->members[*index]);
  request["calls_back"] = true;
  request["promise"] = false;
  context_.peers.call(context_.map->members[*index], request.dump(), [](const auto& /*reply*/) {});
}

// If the spokesman is the one left out, the first of the others stands in for it.
const Member* Freshness::gatherer() const {
  const Member* speaker = spokesman(*context_.map);
  if (speaker == nullptr || speaker->id != left_out_) return speaker;
  for (const Member& member : context_.map->members) {
    if (member.up && &member != speaker) return &member;
  }
  return nullptr;
}

void Freshness::gather_word() {
  const Time sent = context_.now();
  if (left_out_) promised_until_ = sent + kFenceWait;
  ask_everyone([this, sent, all = !left_out_, map = context_.map](const Tally& tally) {
    asking_.finish(tally.all_vouched ? sent + kRetryPeriod : sent + kTick);
    if (!tally.all_vouched) {
      const bool one_is_silent = all && tally.silent.size() == 1 && map == context_.map;
      left_out_ =
          one_is_silent && may_leave_one_out(*map) ? std::optional(tally.silent[0]) : std::nullopt;
      return;
    }
    LH_PROBE("control.vouched_by_all");
    if (!all) LH_PROBE("control.vouched_by_all_but_one");
    note_vouching(sent, all);
  });
}

void Freshness::note_epoch(const Member& peer, const json& epoch) {
  if (epoch.is_number_unsigned() && epoch > context_.map->epoch) ahead_ = {peer, epoch};
}

// A node adopts only maps that etcd has stored, so a peer's is as good as etcd's own.
void Freshness::catch_up() {
  if (!is_behind() || !fetching_.start(context_.now())) return;
  auto done = [this](const Result<std::string>& reply) {
    fetching_.finish(context_.now());
    Result<PartitionMap> map = unpack_map(bytes_in(reply_field(reply, "map")));
    if (!map.ok() || map->cluster != context_.map->cluster || map->epoch <= context_.map->epoch)
      return;
    LH_PROBE("control.map_from_a_peer");
    offer(*std::move(map));
  };
  context_.peers.call(std::exchange(ahead_, std::nullopt)->first, R"({"op": "map"})",
                      std::move(done));
}

std::string Freshness::share_map() const {
  return json{{"map", absl::Base64Escape(pack_map(*context_.map))}}.dump();
}

json Freshness::request_for(const Member& peer) const {
  const Member* self = context_.listed();
  json request{{"op", "vouch"},
               {"view", view_text(*context_.map, peer)},
               {"from", absl::Base64Escape(wire::encode(context_.self))},
               {"epoch", context_.map->epoch},
               {"promise", left_out_ && gatherer() == self}};
  if (peer.shunned || (self != nullptr && self->shunned)) pad(request);
  return request;
}

void Freshness::ask_everyone(std::function<void(Tally)> done) {
  struct Round {
    Tally tally;
    size_t waiting = 1;
    std::function<void(Tally)> done;

    void count_one() {
      if (--waiting == 0) done(tally);
    }
  };
  const auto round = std::make_shared<Round>(Round{.done = std::move(done)});
  std::vector<Member> peers = context_.map->members;
  if (const Attempt* doubt = context_.doubt()) {
    peers.insert(peers.end(), doubt->admitted.begin(), doubt->admitted.end());
    round->tally.all_vouched = !doubt->opens_the_seat;
  }
  for (const Member& peer : peers) {
    if (!peer.up || peer.id == context_.self.id || peer.id == left_out_) continue;
    ++round->waiting;
    context_.peers.call(peer, request_for(peer).dump(),
                        [this, round, peer](const Result<std::string>& reply) {
                          note_epoch(peer, reply_field(reply, "epoch"));
                          if (!reply.ok()) round->tally.silent.push_back(peer.id);
                          round->tally.all_vouched &= reply_field(reply, "vouched") == true;
                          round->count_one();
                        });
  }
  round->count_one();
}

void Freshness::ask_gatherer(const Member& peer) {
  auto done = [this, sent = context_.now(), peer](const Result<std::string>& reply) {
    asking_.finish(sent + kRetryPeriod);
    note_epoch(peer, reply_field(reply, "epoch"));
    const PartitionMap& map = *context_.map;
    if (!reply.ok()) {
      const bool turns_to_stand_in = peer.id == map.author && may_leave_one_out(map);
      left_out_ = turns_to_stand_in ? std::optional(peer.id) : std::nullopt;
    }
    for (const bool by_all : {true, false}) {
      const json age = reply_field(reply, by_all ? "age_ns" : "promise_age_ns");
      if (!age.is_number_unsigned() || age > kFreshness.count()) continue;
      LH_PROBE("control.vouched_by_spokesman");
      note_vouching(sent - Duration(age.get<int64_t>()), by_all);
    }
  };
  context_.peers.call(peer, request_for(peer).dump(), std::move(done));
}

Result<std::string> Freshness::answer(const json& request) {
  const auto view = request.find("view");
  if (view == request.end()) return fail(Errc::kInvalidArgument, "a vouch request needs a view");
  const bool same_view = *view == view_text(*context_.map, context_.self);
  if (Member from; wire::decode(bytes_in(request.value("from", json())), from)) {
    note_epoch(from, request.value("epoch", json()));
    if (request.value("calls_back", json()) != true) {
      call_back(from.id);
    } else if (context_.map->find(from.id)) {
      called_back_at_[from.id] = context_.now();
    }
  }
  // The spokesman would not know to ask those whom this node's edit admits.
  const Attempt* doubt = context_.doubt();
  const bool harmless = doubt == nullptr || (doubt->admitted.empty() && !doubt->opens_the_seat);
  const bool vouched = same_view && harmless && !held_back_;
  if (vouched && request.value("promise", json()) == true)
    promised_until_ = context_.now() + kFenceWait;
  json reply{{"vouched", vouched}, {"epoch", context_.map->epoch}};
  if (same_view && confirmed()) reply["age_ns"] = (context_.now() - *confirmed()).count();
  if (same_view && promised_) reply["promise_age_ns"] = (context_.now() - *promised_).count();
  return reply.dump();
}

}  // namespace leasehold::control
