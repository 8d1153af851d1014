#include "client/queue/queue_census.h"

#include "base/error.h"
#include "client/core/questions.h"

namespace leasehold::client {

Census take_census(Call& call, const Routes& routes, const wire::Inspect& question,
                   Duration silence_timeout) {
  Census census;
  Questions questions(call);
  for (const uint16_t member : call.core().placement.nearest_first(routes)) {
    census.nodes.push_back({member});
    questions.add(*routes.endpoints[member], question, silence_timeout);
  }
  const std::vector<Result<std::string>> answers = questions.ask();
  uint64_t headed = 0;
  for (size_t i = 0; i < answers.size(); ++i) {
    Result<QueueStats>& stats = census.nodes[i].stats;
    if (wire::Inspection inspection; !answers[i].ok()) {
      stats = answers[i].error();
    } else if (!wire::decode(*answers[i], inspection)) {
      stats = Error{Errc::kUnavailable, "the node sent a malformed reply"};
    } else {
      stats = inspection.stats;
      census.nodes[i].bytes_for_limit = inspection.bytes_for_limit;
      headed += inspection.headed;
    }
  }
  static const uint64_t all = wire::mark_of_all_partitions();
  census.whole = headed == all;
  return census;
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
    if (total.ok() && !census.whole)
      total = Error{Errc::kUnavailable,
                    "some partitions have no complete copy up, or are changing heads"};
    if (total.ok() || total.error().code != Errc::kUnavailable) return total;
    call.note(total.error());
    LH_TRY(call.pause());
  }
}

}  // namespace leasehold::client
