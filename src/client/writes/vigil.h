// Tells a silent chain from a loaded one, for one attempt of a put that could go elsewhere.
//
// A chain is silent only by contrast: one of its nodes does not answer, while a node of another
// chain answers at once. Bytes that move, or a head that hears its next copy, show that it is not.
#pragma once

#include "client/placement/patience.h"
#include "client/writes/canvass.h"

namespace leasehold::client {

struct Witness {
  const Chain* chain = nullptr;
  uint16_t member = 0;
};
// A few nodes outside the doubted chain. They are heads, unless no such node heads anything.
std::vector<Witness> choose_witnesses(std::span<const Chain> all, const Chain& doubted,
                                      size_t random, absl::FunctionRef<bool(uint16_t)> is_avoided);

class Vigil {
 public:
  // The attempt sends its `load` to the `used` ones of the chains.
  Vigil(Call& call, const Chains& chains, std::string_view prefix,
        std::span<const Chain* const> used, const Patience::Load& load, Duration patience)
      : call_(call),
        chains_(chains),
        prefix_(prefix),
        used_(used),
        load_(load),
        patience_(patience) {}

  enum class Finding : uint8_t {
    kUnclear,
    kMoving,  // Its bytes are, or every node answers and the head hears its next copy.
    kSilent,
  };
  // See Call::test_silences().
  Finding look(const rpc::Flow& flow, Duration silence);
  Time next_look_at(const rpc::Flow& flow) const { return cleared_until_.at(flow.endpoint); }
  // The node of that chain which was found silent, or else all of them.
  NodeSet to_blame(const NodeSet& chain) const;

 private:
  const Chain* chain_awaited_at(const Endpoint* node) const;
  Finding test(const Chain& chain, const rpc::Flow& flow, Duration silence);
  std::vector<size_t> add_witnesses(Canvass& canvass, const Chain& chain);

  Call& call_;
  const Chains& chains_;
  std::string_view prefix_;
  std::span<const Chain* const> used_;
  Patience::Load load_;
  Duration patience_;
  std::map<const Endpoint*, Time> cleared_until_;
  NodeSet silent_;
};

}  // namespace leasehold::client
