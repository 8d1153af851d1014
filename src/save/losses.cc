#include "save/losses.h"

#include "client/core/round.h"
#include "save/workers.h"

namespace leasehold::save {

// A lone node's map never changes, so the node itself is asked.
Result<Losses> Losses::so_far(client::Core& core, Duration patience) {
  Losses losses;
  LH_TRY(through_failovers(
      core,
      [&](client::Call& call) -> Result<> {
        LH_TRY(core.router.routes(call));
        if (core.router.current()->map.cluster != 0) LH_TRY(core.router.bring_up_to_date(call));
        const std::shared_ptr<const client::Routes> routes = core.router.current();
        losses = {.cluster = routes->map.cluster, .lost_partitions = routes->map.lost_partitions};
        if (losses.cluster == 0) {
          const Result<wire::Pong> answer = client::ask(call, *routes->endpoints[0], wire::Ping{});
          LH_TRY(answer);
          losses.lost_partitions = answer->accepted_losses;
          losses.lone_node = routes->endpoints[0]->answering_node();
        }
        for (PartitionId id = 0; id < kPartitions; ++id) {
          if (has_lost_layer(routes->partition(id))) ++losses.lost_partitions;
        }
        return {};
      },
      patience));
  return losses;
}

uint64_t Losses::era() const {
  return hash_bytes(wire::encode(std::array{cluster, lone_node, lost_partitions}));
}

Result<> Losses::check_none_since(client::Core& core, Duration patience) const {
  const Result<Losses> now = so_far(core, patience);
  LH_TRY(now);
  if (now->era() == era()) return {};
  return Error{Errc::kUnavailable, lone_node != 0 ? "the node has started again without its objects"
                                                  : "the cluster has lost every copy of some keys"};
}

}  // namespace leasehold::save
