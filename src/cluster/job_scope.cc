#include "cluster/job_scope.h"

#include <bit>

#include "cluster/reads.h"
#include "wire/deposit.h"
#include "wire/job_messages.h"
#include "wire/marker.h"
#include "wire/mirror_messages.h"
#include "wire/outlook.h"
#include "wire/prefix_mark.h"
#include "wire/queue_messages.h"
#include "wire/slot_promise.h"
#include "wire/snapshot_messages.h"
#include "wire/vacancy.h"

namespace leasehold::cluster {
namespace {

// Sets `result` by the rule, if the frame is a sound request of one of those kinds.
template <typename... Requests>
void read_as(const wire::Frame& frame, auto& result, auto rule) {
  const auto try_as = [&]<typename Request>() {
    if (frame.header.type != Request::kType) return;
    if (Request request; wire::decode(frame.body, request)) result = rule(request);
  };
  (try_as.template operator()<Requests>(), ...);
}

// A range tombstone's key has only a hash of its prefix.
bool marks_its_prefix(const wire::Remove& remove) {
  const std::optional<wire::PrefixMark> mark = wire::PrefixMark::in(remove.key);
  return mark && mark == wire::PrefixMark::of(remove.marked_prefix, mark->term);
}

// It is no order, and a false one costs no safety. See control/membership/reach.h.
bool only_reports_a_node_unreached(const wire::Admin& request) {
  constexpr std::string_view kStart = R"({"op":"unreached","process":)";
  const std::string_view json = request.json;
  return json.starts_with(kStart) &&
         json.find_first_not_of("0123456789", kStart.size()) == json.size() - 1;
}

// Null if it has gone, and the token is then good for nothing.
store::Object object_of(store::Guard& guard, const wire::TokenBytes& bytes) {
  const auto token = std::bit_cast<lease::Token>(bytes);
  return guard.lock(token.slot % store::kShards)
      .holder_of(token.slot / store::kShards, token.generation);
}

}  // namespace

std::optional<Subject> Subject::of(const wire::Frame& request) {
  std::optional<Subject> subject;
  const auto about = [&](std::string_view name) {
    const wire::Type type = request.header.type;
    return Subject{std::string(name), type == wire::Watch::kType || type == wire::Take::kType ||
                                          type == wire::Hold::kType || type == wire::Admit::kType ||
                                          type == wire::Snapshot::kType};
  };
  read_as<wire::Lookup, wire::Count, wire::Contains, wire::Watch, wire::Concede, wire::Finish,
          wire::AskOutlook, wire::Deposit>(request, subject,
                                           [&](const auto& each) { return about(each.key); });
  read_as<wire::Put, wire::Reserve, wire::PromiseSlot>(request, subject, [&](const auto& each) {
    return about(each.size == 0 ? wire::subject_of(each.key) : each.key);
  });
  read_as<wire::Recall>(request, subject,
                        [&](const auto& each) { return about(wire::subject_of(each.key)); });
  read_as<wire::Remove>(request, subject, [&](const wire::Remove& each) {
    return about(marks_its_prefix(each) ? each.marked_prefix : wire::subject_of(each.key));
  });
  read_as<wire::List, wire::FindVacant, wire::Snapshot, wire::ReadSnapshot, wire::LockPrefix,
          wire::MeasurePrefix, wire::EvictCopies, wire::PromiseRoom, wire::FindMarkers>(
      request, subject, [&](const auto& each) { return about(each.prefix); });
  read_as<wire::Take, wire::Hold, wire::Confirm, wire::Admit, wire::Inspect, wire::KeepPlaces,
          wire::Turn, wire::Tend>(
      request, subject, [&](const auto& each) { return about(wire::queue_prefix(each.queue)); });
  return subject;
}

auto JobScope::judge(store::Guard& guard, const wire::Frame& request) const -> Ruling {
  std::optional<bool> allowed;
  if (const std::optional<Subject> subject = Subject::of(request)) allowed = has_key(subject->name);
  const auto always = [](const auto& /*request*/) { return true; };
  // The node leaves other jobs out of its answers to these.
  read_as<wire::Ping, wire::MapRequest, wire::StatsRequest, wire::ListJobs>(request, allowed,
                                                                            always);
  // Only whoever was given a token, or chose a write's id, knows it.
  read_as<wire::Release, wire::Cancel>(request, allowed, always);
  read_as<wire::Overtaken>(request, allowed, always);
  read_as<wire::Reserve>(request, allowed, [&](const wire::Reserve& each) {
    return each.key.empty() ? each.size == 0 && each.only_ask  // A renewal has neither.
                            : *allowed;
  });
  // Each job has mirrors of its own. See wire::PieceId.
  read_as<wire::FindMirror, wire::AwaitMirror, wire::FillMirror, wire::AskFeeder, wire::EndFeed>(
      request, allowed, always);
  read_as<wire::Renew, wire::Gather>(request, allowed, [&](const auto& each) {
    const store::Object object = object_of(guard, each.token);
    return !object || has_object(object);
  });
  read_as<wire::Admin>(request, allowed, only_reports_a_node_unreached);
  return !allowed ? Ruling::kNever : *allowed ? Ruling::kAllowed : Ruling::kOutside;
}

bool JobScope::has_queue(std::string_view name) const { return has_key(wire::queue_prefix(name)); }

bool JobScope::has_object(store::Object object) const {
  if (!object.has(store::kMirror)) return has_key(object.key());
  wire::PieceId piece;
  return wire::decode(object.key(), piece) && piece.job == nonce;
}

std::optional<wire::Grant> JobScope::object_at(store::Store& store, uint32_t number,
                                               uint32_t id) const {
  store::Guard guard(store);
  const store::Shard& shard = guard.lock(number);
  const store::Object object = shard.holder_of(id, shard.table().at(id).slot().stamp);
  std::optional<wire::Grant> grant;
  if (object && has_object(object)) describe_for_reader(shard, object, grant.emplace());
  return grant;
}

}  // namespace leasehold::cluster
