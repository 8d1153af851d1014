#include "cluster/job_scope.h"

#include <bit>

#include "cluster/reads.h"
#include "wire/job_messages.h"
#include "wire/mirror_messages.h"
#include "wire/prefix_mark.h"
#include "wire/queue_messages.h"
#include "wire/slot_promise.h"
#include "wire/snapshot_messages.h"
#include "wire/vacancy.h"

namespace leasehold::cluster {
namespace {

using Ruling = JobScope::Ruling;

// One request, which the rules are tried on in turn.
class Hearing {
 public:
  explicit Hearing(const wire::Frame& frame) : frame_(frame) {}

  template <typename... Requests, typename Rule>
  void allow(Rule rule) {
    (try_as<Requests>(rule), ...);
  }
  Ruling ruling() const { return ruling_; }

 private:
  template <typename Request, typename Rule>
  void try_as(Rule rule) {
    if (frame_.header.type != Request::kType) return;
    if (Request request; wire::decode(frame_.body, request))
      ruling_ = rule(request) ? Ruling::kAllowed : Ruling::kOutside;
  }

  const wire::Frame& frame_;
  Ruling ruling_ = Ruling::kNever;
};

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

Ruling JobScope::judge(store::Guard& guard, const wire::Frame& request) const {
  Hearing hearing(request);
  const auto always = [](const auto& /*request*/) { return true; };
  // The node leaves other jobs out of its answers to these.
  hearing.allow<wire::Ping, wire::MapRequest, wire::StatsRequest, wire::ListJobs>(always);
  // Only whoever was given a token, or chose a write's id, knows it.
  hearing.allow<wire::Release, wire::Cancel>(always);
  hearing.allow<wire::Reserve>([&](const wire::Reserve& each) {
    return each.key.empty() ? each.size == 0 : has_key(each.key);  // A renewal has neither.
  });
  // Each job has mirrors of its own. See wire::PieceId.
  hearing
      .allow<wire::FindMirror, wire::AwaitMirror, wire::FillMirror, wire::AskFeeder, wire::EndFeed>(
          always);
  hearing.allow<wire::Lookup, wire::Put, wire::Count, wire::Contains, wire::Watch, wire::Concede,
                wire::Recall, wire::PromiseSlot, wire::Finish>(
      [&](const auto& each) { return has_key(each.key); });
  hearing.allow<wire::Remove>([&](const wire::Remove& each) {
    return has_key(marks_its_prefix(each) ? each.marked_prefix : each.key);
  });
  hearing.allow<wire::List, wire::FindVacant, wire::Snapshot, wire::ReadSnapshot>(
      [&](const auto& each) { return has_key(each.prefix); });
  hearing.allow<wire::Take, wire::Hold, wire::Confirm, wire::Admit, wire::Inspect>(
      [&](const auto& each) { return has_queue(each.queue); });
  hearing.allow<wire::Renew, wire::Gather>([&](const auto& each) {
    const store::Object object = object_of(guard, each.token);
    return !object || has_object(object);
  });
  hearing.allow<wire::Admin>(only_reports_a_node_unreached);
  return hearing.ruling();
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
