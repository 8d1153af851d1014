#include "save/losses.h"

#include "client/core/round.h"
#include "save/workers.h"

namespace leasehold::save {
namespace {

constexpr uint64_t kMostLostSingles = uint64_t{1} << 32;

}  // namespace

// A lone node's map never changes, so the node itself is asked.
Result<Losses> Losses::so_far(client::Core& core, std::string_view prefix, Duration patience) {
  Losses losses;
  losses.prefix_ = prefix;
  LH_TRY(through_failovers(
      core,
      [&](client::Call& call) -> Result<> {
        LH_TRY(core.router.routes(call));
        if (core.router.current()->map.cluster != 0) LH_TRY(core.router.bring_up_to_date(call));
        const std::shared_ptr<const client::Routes> routes = core.router.current();
        losses.cluster_ = routes->map.cluster;
        losses.lost_partitions_ = routes->map.lost_partitions;
        losses.lost_singles_ = routes->map.lost_singles;
        losses.may_have_singles_ = routes->map.may_have_singles_with(prefix);
        if (losses.cluster_ == 0) {
          const Result<wire::Pong> answer = client::ask(call, *routes->endpoints[0], wire::Ping{});
          LH_TRY(answer);
          losses.lost_partitions_ = answer->accepted_losses;
          losses.lone_node_ = routes->endpoints[0]->answering_node();
        }
        for (PartitionId id = 0; id < kPartitions; ++id) {
          if (has_lost_layer(routes->partition(id))) ++losses.lost_partitions_;
        }
        return {};
      },
      patience));
  return losses;
}

uint64_t Losses::era_of_all_copies() const {
  return hash_bytes(wire::encode(std::array{cluster_, lone_node_, lost_partitions_}));
}

bool Losses::are_none_since(uint64_t era) const {
  return may_have_singles_ ? era == this->era() : era - era_of_all_copies() < kMostLostSingles;
}

Result<> Losses::check_none_since(client::Core& core, Duration patience) const {
  const Result<Losses> now = so_far(core, prefix_, patience);
  LH_TRY(now);
  if (now->are_none_since(era())) return {};
  return Error{Errc::kUnavailable, lone_node_ != 0
                                       ? "the node has started again without its objects"
                                       : "the cluster has lost every copy of some keys"};
}

}  // namespace leasehold::save
