#include "control/freshness.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/probe.h"

namespace leasehold::control {
namespace {

using nlohmann::json;

constexpr Duration kReconnectPeriod = 500ms;

// Null if the reply is an error or lacks the field.
json field(const Result<std::string>& reply, const char* name) {
  if (!reply.ok()) return nullptr;
  json parsed = json::parse(*reply, nullptr, false);
  return parsed.is_object() ? parsed[name] : json();
}

std::string view_text(const PartitionMap& map, const Member& member) {
  return fmt::format("{:x}/{}/{:x}", map.cluster, map.epoch, member.incarnation);
}

}  // namespace

void Freshness::read_from_etcd(Time sent, bool outsider_seated) {
  read_ = sent;
  if (!outsider_seated) grace_end_ = sent + kVouchGrace;
}

Time Freshness::serve_until() const {
  return std::max(read_ ? *read_ + kFreshness : Time{0},
                  vouched_ ? std::min(*vouched_ + kFreshness, grace_end_) : Time{0});
}

void Freshness::tick() {
  const Time now = context_.now();
  const bool late = read_ && now - *confirmed() >= kVouchAfter;
  const Member* self = context_.listed();
  if (self == nullptr) return;
  if (self->shunned && reconnected_ != self->changed && asking_.start(now)) {
    return ask_everyone([this, epoch = self->changed](Tally tally) {
      asking_.finish(context_.now() + kReconnectPeriod);
      if (tally.all_answered) reconnected_ = epoch;
    });
  }
  if (!late || !self->up) return;
  const Member* speaker = spokesman(*context_.map);
  if (speaker == nullptr || may_have_edited_() || !asking_.start(now)) return;
  if (speaker != self) return ask_spokesman(*speaker);
  ask_everyone([this, now](Tally tally) {
    asking_.finish(now + kRetryPeriod);
    if (!tally.all_vouched) return;
    LH_PROBE("control.vouched_by_all");
    vouched_ = std::max(vouched_, std::optional(now));
  });
}

std::string Freshness::request_for(const Member& peer) const {
  return json{{"op", "vouch"}, {"view", view_text(*context_.map, peer)}}.dump();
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
  for (const Member& peer : context_.map->members) {
    if (!peer.up || peer.id == context_.self.id) continue;
    ++round->waiting;
    context_.peers.call(peer.address, request_for(peer), [round](const Result<std::string>& reply) {
      round->tally.all_answered &= reply.ok();
      round->tally.all_vouched &= field(reply, "vouched") == true;
      round->count_one();
    });
  }
  round->count_one();
}

void Freshness::ask_spokesman(const Member& peer) {
  auto done = [this, sent = context_.now()](const Result<std::string>& reply) {
    asking_.finish(sent + kRetryPeriod);
    const json age = field(reply, "age_ns");
    if (!age.is_number_unsigned() || age > kFreshness.count()) return;
    LH_PROBE("control.vouched_by_spokesman");
    vouched_ = std::max(vouched_, std::optional(sent - Duration(age.get<int64_t>())));
  };
  context_.peers.call(peer.address, request_for(peer), std::move(done));
}

Result<std::string> Freshness::answer(const json& request) {
  const auto view = request.find("view");
  if (view == request.end()) return fail(Errc::kInvalidArgument, "a vouch request needs a view");
  const bool same_view = *view == view_text(*context_.map, context_.self);
  json reply{{"vouched", same_view && !may_have_edited_()}};
  if (same_view && confirmed()) reply["age_ns"] = (context_.now() - *confirmed()).count();
  return reply.dump();
}

}  // namespace leasehold::control
