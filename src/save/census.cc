#include "save/census.h"

#include "client/core/questions.h"
#include "save/snapshot.h"

namespace leasehold::save {
namespace {

// Objects may change while a node is walked. So the least room that it has shown is sure, and the
// most is to be hoped for.
struct Walk {
  void add(wire::Footprint page) {
    const bool is_first = last.open.shards.empty();
    if (is_first) least = most = page.open;
    least.merge(page.open, std::ranges::min);
    most.merge(page.open, std::ranges::max);
    page.removable.merge(last.removable, std::plus());
    page.held.merge(last.held, std::plus());
    last = std::move(page);
  }

  NodeRoom room() const {
    NodeRoom room{
        least, most, last.sheltered, {last.memory, last.slots, last.heap_bytes}, last.removable};
    room.sure.merge(last.removable, std::plus());
    for (const wire::Space* more : {&last.removable, &last.held, &last.leased})
      room.at_best.merge(*more, std::plus());
    return room;
  }

  size_t member = 0;
  wire::Footprint last;  // With the sums of all pages.
  wire::Space least;
  wire::Space most;
};

Result<> walk_nodes(client::Call& call, std::string_view prefix, Census& census) {
  const client::Routes& routes = *census.routes;
  LH_TRY(check_complete(routes, prefix));
  census.rooms.resize(routes.endpoints.size());
  std::vector<Walk> walks;
  for (size_t member = 0; member < routes.endpoints.size(); ++member) {
    if (routes.map.members[member].up) walks.push_back({member});
  }
  while (!walks.empty()) {
    client::Questions<wire::MeasurePrefix> questions(call);
    for (const Walk& walk : walks) {
      const wire::MeasurePrefix request{prefix, walk.last.partition, walk.last.from};
      questions.add(*routes.endpoints[walk.member], request, 1s);
    }
    auto answers = questions.ask();
    for (size_t i = 0; i < walks.size(); ++i) {
      LH_TRY(answers[i]);
      wire::Footprint& page = *answers[i];
      if (!page.key.empty()) census.key = page.key;
      census.lease_span = std::max(census.lease_span, page.lease_span);
      walks[i].add(std::move(page));
      census.rooms[walks[i].member] = walks[i].room();
    }
    std::erase_if(walks, [](const Walk& walk) { return walk.last.partition >= kAllPartitions; });
    call.progressed(boot_time());
  }
  return {};
}

}  // namespace

Result<Census> Census::take(client::Core& core, std::string_view prefix) {
  Census census;
  LH_TRY(through_failovers(core, [&](client::Call& call) -> Result<> {
    core.router.refresh(call);  // No node checks the map.
    const Result<std::shared_ptr<const client::Routes>> routes = core.router.routes(call);
    LH_TRY(routes);
    census = {*routes};
    return walk_nodes(call, prefix, census);
  }));
  return census;
}

}  // namespace leasehold::save
