#include "queue/quota.h"

#include <fmt/core.h>

#include "base/probe.h"

namespace leasehold::queue {
namespace {

constexpr size_t kMostRequests = 65536;
constexpr Duration kAdmissionLasts = 10s;  // For a writer that dies, or is cut off.

Allowances::Parts parts_of(const wire::Admit& request) {
  Allowances::Parts parts{request.item, std::min(request.wanted, wire::kMaxParts), request.parts};
  for (wire::PartSize& part : parts.sizes) part.size = std::min(part.size, store::kMaxValue);
  return parts;
}

}  // namespace

uint64_t Quota::finished() const {
  return backlog_.bytes() + assemblies_.stats().bytes - assemblies_.growing_bytes();
}

uint64_t Quota::used() const {
  return backlog_.bytes() + assemblies_.stats().bytes + admitted_bytes_ + allowances_.unused();
}

bool Quota::holds_back(AssemblyId item) const {
  return std::ranges::any_of(waiting_,
                             [&](const Request& each) { return each.parts.item == item; });
}

void Quota::refuse(const Request& request) const {
  const uint64_t more =
      request.has_parts() ? allowances_.need_of(request.parts).value_or(Allowances::Need{}).for_all
                          : request.bytes;
  request.waiter.reply(
      wire::Status::kFull, 0,
      {fmt::format("the queue is at its limit: this node holds {} of its share of {}, and {} more "
                   "does not fit",
                   format_size(used()), format_size(request.share.most), format_size(more)),
       Reason::kQueueLimit});
}

void Quota::ask(const wire::Admit& request, cluster::Waiter waiter, Time now) {
  using Others = wire::Admit::Others;
  const bool knows_others = request.others != Others::kUnasked;
  const Duration wait = std::clamp<Duration>(request.wait, 0s, wire::kMaxDuration);
  Request asked{request.id,
                std::min(request.bytes, store::kMaxValue),
                parts_of(request),
                knows_others ? request.borrowed : wire::Share{request.share, request.share},
                knows_others,
                now + wait,
                std::clamp<Duration>(request.put_wait, 0s, wire::kMaxDuration),
                std::move(waiter)};
  lent_ &= request.others != Others::kWithinTheirShares;
  if (knows_others) latest_share_ = asked.share;
  if (admit_out_of_turn(asked, now)) return;
  if (lent_ && asked.has_parts() && !knows_others)
    return asked.waiter.reply(
        wire::Status::kFull, 0,
        {"other nodes may be using this one's share of the limit", Reason::kQueueLimit});
  join_line(std::move(asked));
  serve(now);
  if (wait > 0s && waiting_.size() <= kMostRequests) return;
  const auto left = std::ranges::find(waiting_, request.id, &Request::id);
  if (left == waiting_.end()) return;
  refuse(*left);
  waiting_.erase(left);
}

void Quota::join_line(Request request) {
  if (request.has_parts())
    request.rank = allowances_.rank_of(request.parts.item).value_or(kNotBegun);
  const auto place = std::ranges::upper_bound(waiting_, request.rank, {}, &Request::rank);
  waiting_.insert(place, std::move(request));
}

void Quota::admit(Request& request, uint64_t bytes, Time now) {
  const uint64_t whole_items = request.has_parts() ? 0 : bytes;
  if (request.has_parts()) allowances_.admit(request.id, request.parts, bytes);
  admitted_bytes_ += whole_items;
  request.waiter.reply_to<wire::Admit>({});
  admitted_.push_back({request.id, whole_items, request.parts.item, now + kAdmissionLasts,
                       request.put_wait, std::move(request.waiter)});
}

bool Quota::admit_out_of_turn(Request& request, Time now) {
  if (!request.has_parts() || admitted_.size() >= kMostRequests) return false;
  const std::optional<Allowances::Need> need = allowances_.need_of(request.parts);
  if (!need) {
    request.waiter.reply_to<wire::Admit>({});
    return true;
  }
  // An empty part needs no room, but may not begin an item out of turn.
  const bool is_allowed = need->for_these == 0 && allowances_.rank_of(request.parts.item);
  if (!is_allowed && !overdraft_.is_held_by(request.parts.item)) return false;
  admit(request, need->for_these, now);
  return true;
}

bool Quota::admit_in_turn(Request& request, Time now) {
  if (request.knows_others) request.share = latest_share_;
  const wire::Share& share = request.share;
  const Allowances::Need need = request.has_parts()
                                    ? *allowances_.need_of(request.parts)
                                    : Allowances::Need{request.bytes, request.bytes};
  const bool fits = used() + need.for_all <= share.most;
  if (fits && used() > share.sure) {
    LH_PROBE("queue.share_outdated");
    request.waiter.reply_to<wire::Admit>({.outdated = true});
    return true;
  }
  // A node that has nothing admits anything, or an item larger than the share could never be put.
  if (fits || used() == 0) {
    overdraft_.note_repaid();
    admit(request, need.for_all, now);
    return true;
  }
  const std::optional<AssemblyId> holder = overdraft_.holder_with_readers();
  const bool want_more = backlog_.ready() == 0 || gathering_.lacks_more_than(backlog_.ready(), now);
  const bool takers_starve = holder
                                 ? readers_starve_(*holder, now)
                                 : want_more && finished() < std::max<uint64_t>(share.finished, 1);
  if (request.rank == kNotBegun || !request.knows_others || !overdraft_.is_free(takers_starve, now))
    return false;
  overdraft_.pass_to(request.parts.item, takers_starve);
  admit(request, need.for_these, now);
  return true;
}

void Quota::serve(Time now) {
  while (!waiting_.empty() && admitted_.size() < kMostRequests) {
    Request& first = waiting_.front();
    if (first.deadline == Time(0) || first.waiter.outlet->closed()) {
      refuse(first);
    } else if (!admit_out_of_turn(first, now) && !admit_in_turn(first, now)) {
      return;
    }
    const AssemblyId item = first.parts.item;
    waiting_.pop_front();
    if (allowances_.has(item)) reconsider(item, now);
  }
}

// The item has been begun, or has more room, so its other parts may need to wait no longer.
void Quota::reconsider(AssemblyId item, Time now) {
  const auto is_anothers = [&](const Request& each) {
    return each.parts.item != item || each.deadline == Time(0);
  };
  if (std::ranges::all_of(waiting_, is_anothers)) return;
  const auto its_own = std::stable_partition(waiting_.begin(), waiting_.end(), is_anothers);
  std::vector<Request> requests(std::make_move_iterator(its_own),
                                std::make_move_iterator(waiting_.end()));
  waiting_.erase(its_own, waiting_.end());
  for (Request& request : requests) {
    if (!admit_out_of_turn(request, now)) join_line(std::move(request));
  }
}

void Quota::end_admissions(absl::FunctionRef<bool(const Admission&)> has_ended, Time now) {
  std::erase_if(admitted_, [&](const Admission& each) {
    if (!has_ended(each)) return false;
    admitted_bytes_ -= each.bytes;
    allowances_.end(each.id, each.item, now);
    return true;
  });
}

void Quota::end(uint64_t id, Time now) {
  end_admissions([&](const Admission& each) { return each.id == id; }, now);
  for (Request& each : waiting_) {
    if (each.id == id) each.deadline = Time(0);
  }
}

void Quota::expire(Time now) {
  const auto has_lapsed = [&](const Admission& each) {
    return now >= each.deadline &&
           (now >= each.deadline + each.put_wait || each.waiter.outlet->closed());
  };
  end_admissions(has_lapsed, now);
  std::erase_if(waiting_, [&](const Request& each) {
    if (now >= each.deadline) refuse(each);
    return now >= each.deadline;
  });
  serve(now);
}

}  // namespace leasehold::queue
