#include "control/membership/sponsorship.h"

#include <nlohmann/json.hpp>

#include "base/probe.h"

namespace leasehold::control {
namespace {

constexpr Duration kLateWord = 2 * kWordPeriod + 2 * kTick;  // All the sponsors are then asked.
constexpr Duration kNoticeAfter = 100ms;                     // Of asking them all in vain.
constexpr Duration kNoticeLife = 3s;                         // From when it was last needed.

}  // namespace

void Sponsorship::follow_map() {
  map_ = context_.map;
  const auto before = std::exchange(sponsors_, {});
  const Member* self = context_.listed();
  has_all_ = self != nullptr && self->up && self->sponsors.current.size() == kSponsors;
  if (self == nullptr || !self->up) return;
  up_since_ = self->changed;
  for (const Member& member : map_->members) {
    if (std::ranges::count(self->sponsors.current, member.incarnation) == 0) continue;
    const auto known = std::ranges::find(before, member.incarnation,
                                         [](const auto& each) { return each->member.incarnation; });
    sponsors_.push_back(known != before.end() ? *known
                                              : std::make_shared<Sponsor>(Sponsor{member}));
  }
}

void Sponsorship::tick() {
  if (map_ != context_.map) follow_map();
  const Time now = context_.now();
  const bool has_stalled = now - std::exchange(last_tick_, now) > kNoticeAfter;
  const std::optional<Time> last = word();
  if (sponsors_.size() < kSponsorQuorum || (last && now - *last < kLateWord)) {
    late_since_.reset();
  } else if (!late_since_ || has_stalled) {
    late_since_ = now;
  }
  tend_notice();
  if (sponsors_.size() < kSponsorQuorum || (!late_since_ && now < next_ask_)) return;
  std::ranges::stable_sort(sponsors_, {}, &Sponsor::asked_at);
  for (const std::shared_ptr<Sponsor>& sponsor : sponsors_) {
    if (!sponsor->asking.start(now)) continue;
    ask(sponsor);
    if (!late_since_) break;
  }
}

void Sponsorship::ask(const std::shared_ptr<Sponsor>& sponsor) {
  const Time sent = sponsor->asked_at = context_.now();
  next_ask_ = sent + kWordPeriod - kTick / 2;
  const nlohmann::json request{{"op", "sponsor"},
                               {"cluster", map_->cluster},
                               {"process", context_.self.incarnation},
                               {"up_since", up_since_}};
  context_.peers.call_sponsor(sponsor->member, request.dump(),
                              [this, sponsor, sent](const Result<std::string>& reply) {
                                sponsor->asking.finish(reply.ok() ? sent : sent + kRetryPeriod);
                                if (!reply.ok()) return;
                                auto fields = nlohmann::json::parse(*reply, nullptr, false);
                                if (!fields.is_object() || !fields["epoch"].is_number_unsigned())
                                  return;
                                if (fields["given"] == true) sponsor->word = sent;
                                events_.answered(sponsor->member, fields["epoch"]);
                              });
}

std::optional<Time> Sponsorship::word() const {
  std::array<std::optional<Time>, kSponsors> words;
  for (size_t i = 0; i < std::min(sponsors_.size(), kSponsors); ++i) words[i] = sponsors_[i]->word;
  std::ranges::sort(words, std::greater());
  return words[kSponsorQuorum - 1];
}

bool Sponsorship::observe(const Entry& notice) {
  notice_ = notice.revision;
  return !has_all_sponsors() || has_notice();
}

void Sponsorship::tend_notice() {
  const Time now = context_.now();
  if (has_all_sponsors() && late_since_ && now - *late_since_ >= kNoticeAfter)
    needs_notice_until_ = now + kNoticeLife;
  const std::string key = context_.keys.notice(context_.self.incarnation);
  if (now < needs_notice_until_) {
    if (late_since_ && !has_notice() && sending_.start(now))
      send({.writes = {{key, wire::encode(context_.self.incarnation)}}});
  } else if (notice_ != 0 && !late_since_ && has_all_sponsors() && sending_.start(now)) {
    LH_PROBE("control.notice_given_up");
    if (std::exchange(given_up_, notice_) != notice_) events_.notice_given_up();
    send({.guards = {{.key = key, .revision = notice_}}, .erases = {{key}}});
  }
}

void Sponsorship::send(Transaction transaction) {
  const bool writes = !transaction.writes.empty();
  context_.etcd.transact(std::move(transaction), [this, writes](const Result<Outcome>& outcome) {
    sending_.finish(context_.now() + kPollPeriod);
    if (!outcome.ok()) return;
    if (writes) return events_.notice_written();
    if (notice_ == given_up_) notice_ = 0;
  });
}

}  // namespace leasehold::control
