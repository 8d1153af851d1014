#include "queue/quota.h"

#include <fmt/core.h>

namespace leasehold::queue {
namespace {

constexpr size_t kMostRequests = 65536;
constexpr Duration kAdmissionLasts = 10s;  // For a writer that dies, or is cut off.

}  // namespace

void Quota::refuse(const Request& request, uint64_t stored) {
  request.waiter.reply(
      wire::Status::kFull, 0,
      {fmt::format("the queue is at its limit: this node holds {} of its share of {}, and {} more "
                   "does not fit",
                   format_size(stored), format_size(request.share), format_size(request.bytes)),
       Reason::kQueueLimit});
}

void Quota::ask(const wire::Admit& request, cluster::Waiter waiter, uint64_t stored, Time now) {
  if (request.item != wire::AssemblyId{} &&
      std::ranges::count(admitted_, request.item, &Request::item) > 0)
    return waiter.reply_to<wire::Admit>({});
  using Others = wire::Admit::Others;
  lent_ &= request.others != Others::kWithinTheirShares;
  if (lent_ && request.item != wire::AssemblyId{} && request.others == Others::kUnasked)
    return waiter.reply(
        wire::Status::kFull, 0,
        {"other nodes may be using this one's share of the limit", Reason::kQueueLimit});
  // Its writer may have found room that other nodes do not use. Those who came before go first.
  if (request.item != wire::AssemblyId{} && !waiting_.empty())
    waiting_.front().share = std::max(waiting_.front().share, request.share);
  const Duration wait = std::clamp<Duration>(request.wait, 0s, wire::kMaxDuration);
  waiting_.push_back({request.id, std::min(request.bytes, store::kMaxValue), request.share,
                      now + wait, std::move(waiter), request.item,
                      std::clamp<Duration>(request.put_wait, 0s, wire::kMaxDuration)});
  serve(stored, now);
  if (waiting_.empty() || (wait > 0s && waiting_.size() <= kMostRequests)) return;
  refuse(waiting_.back(), stored);
  waiting_.pop_back();
}

void Quota::end(uint64_t id) {
  const auto named = [&](const Request& each) { return each.id == id; };
  std::erase_if(admitted_, named);
  for (Request& each : waiting_) {
    if (named(each)) each.deadline = Time(0);
  }
}

// A node that has nothing admits anything, or an item larger than the share could never be put.
void Quota::serve(uint64_t stored, Time now) {
  if (waiting_.empty()) return;
  for (const Request& each : admitted_) stored += each.bytes;
  while (!waiting_.empty() && admitted_.size() < kMostRequests) {
    Request& first = waiting_.front();
    if (first.deadline == Time(0) || first.waiter.outlet->closed()) {
      refuse(first, stored);
      waiting_.pop_front();
      continue;
    }
    if (stored > 0 && stored + first.bytes > first.share) return;
    stored += first.bytes;
    first.waiter.reply_to<wire::Admit>({});
    first.deadline = now + kAdmissionLasts;
    admitted_.push_back(std::move(first));
    waiting_.pop_front();
    admit_other_parts(admitted_.back().item);
  }
}

void Quota::admit_other_parts(wire::AssemblyId item) {
  if (item == wire::AssemblyId{}) return;
  std::erase_if(waiting_, [&](const Request& each) {
    if (each.item == item) each.waiter.reply_to<wire::Admit>({});
    return each.item == item;
  });
}

void Quota::expire(uint64_t stored, Time now) {
  std::erase_if(admitted_, [&](const Request& each) {
    return now >= each.deadline &&
           (now >= each.deadline + each.put_wait || each.waiter.outlet->closed());
  });
  std::erase_if(waiting_, [&](const Request& each) {
    if (now >= each.deadline) refuse(each, stored);
    return now >= each.deadline;
  });
  serve(stored, now);
}

}  // namespace leasehold::queue
