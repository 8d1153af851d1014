#include "client/queue/queue_census.h"

#include <map>

#include "base/error.h"
#include "client/core/questions.h"
#include "client/placement/placement.h"

namespace leasehold::client {
namespace {

uint64_t mark_of_all(const Routes& routes) {
  static const uint64_t ordinary = wire::mark_of_all_partitions();
  static const uint64_t all = wire::mark_of_all_partitions(kAllPartitions);
  return routes.has_singles() ? all : ordinary;
}

// A queue goes on without the items whose only copy is down.
uint64_t mark_of_singles_away(const Routes& routes) {
  uint64_t sum = 0;
  if (!routes.has_singles() || std::ranges::all_of(routes.map.members, &Member::up)) return sum;
  for (PartitionId id = kPartitions; id < kAllPartitions; ++id)
    sum += lacks_its_holder(routes.map, routes.partition(id)) ? wire::mark_of(id) : 0;
  return sum;
}

}  // namespace

Census take_census(Call& call, const Routes& routes, const wire::Inspect& question,
                   Duration silence_timeout) {
  Census census;
  Questions<wire::Inspect> questions(call);
  for (const uint16_t member : call.core().part<Placement>().nearest_first(routes)) {
    census.nodes.push_back({member});
    questions.add(*routes.endpoints[member], question, silence_timeout);
  }
  auto answers = questions.ask();
  uint64_t headed = 0;
  for (size_t i = 0; i < answers.size(); ++i) {
    Result<QueueStats>& stats = census.nodes[i].stats;
    if (!answers[i].ok()) {
      stats = answers[i].error();
    } else {
      stats = answers[i]->stats;
      census.nodes[i].bytes_for_limit = answers[i]->bytes_for_limit;
      census.nodes[i].finished_bytes = answers[i]->finished_bytes;
      census.nodes[i].lowest_reserved = answers[i]->lowest_reserved;
      census.nodes[i].ready_steps = std::move(answers[i]->ready_steps);
      std::ranges::move(answers[i]->dropped_names, std::back_inserter(census.dropped_names));
      headed += answers[i]->headed;
    }
  }
  const uint64_t away = mark_of_singles_away(routes);
  // A newer map may have those back.
  census.whole = headed + away == mark_of_all(routes) &&
                 (away == 0 || !call.core().router.has_heard_of_newer(routes));
  return census;
}

Result<> Census::check_whole() const {
  if (whole) return {};
  for (const Node& node : nodes) LH_TRY(node.stats);
  return Error{Errc::kUnavailable,
               "some partitions have no complete copy up, or are changing heads"};
}

Duration time_between_censuses(const Routes& routes, int taken) {
  const Duration longest = std::max<Duration>(8ms, 250us * std::ssize(routes.map.members));
  return std::min<Duration>(500us * (1 << std::min(taken, 16)), longest);
}

uint64_t bytes_headed_by(Call& call, const Routes& routes, std::string_view queue,
                         std::span<const uint16_t> heads) {
  Placement& placement = call.core().part<Placement>();
  const std::vector<Member>& members = routes.map.members;
  std::vector<bool> may_answer;
  may_answer.reserve(members.size());
  for (const Member& member : members)
    may_answer.push_back(member.up && !placement.avoids(member.id));
  std::map<uint16_t, std::vector<PartitionId>> by_copy;
  for (PartitionId id = 0; id < routes.partition_count(); ++id) {
    if (std::ranges::count(heads, routes.way(id).head) == 0) continue;
    const std::vector<Copy>& chain = routes.partition(id).chain;
    const auto copy = std::ranges::find_if(
        chain, [&](const Copy& each) -> bool { return may_answer[each.member]; });
    if (copy != chain.end()) by_copy[copy->member].push_back(id);
  }
  Questions<wire::Inspect> questions(call);
  for (const auto& [member, partitions] : by_copy) {
    questions.add(*routes.endpoints[member],
                  wire::Inspect{.queue = queue, .partitions = partitions},
                  placement.silence_timeout(0));
  }
  uint64_t bytes = 0;
  auto asked = by_copy.begin();
  for (const auto& answer : questions.ask()) {
    const NodeId node = members[asked++->first].id;
    if (!answer.ok()) placement.avoid_if_silent(node, answer.error());
    if (answer.ok()) bytes += answer->bytes_for_limit;
  }
  return bytes;
}

Result<QueueStats> whole_census(Core& core, const wire::Inspect& question) {
  for (Call call(core);;) {
    const auto routes = core.router.routes(call);
    LH_TRY(routes);
    Result<QueueStats> total;
    const Census census = take_census(call, **routes, question, kNever);
    for (const Census::Node& node : census.nodes) {
      if (!node.stats.ok()) total = node.stats;
      if (total.ok()) *total += *node.stats;
    }
    if (total.ok() && !census.whole) total = census.check_whole().error();
    if (total.ok() || total.error().code != Errc::kUnavailable) return total;
    call.note(total.error());
    LH_TRY(call.pause());
  }
}

}  // namespace leasehold::client
