// Asks every copy of some partitions for a short page of keys, so that no node is held up. The
// pages are merged, since each copy evicts on its own.
//
// Invariant: a page is answered only if every copy in one term's chain has told of it, each after
// those before it. Values travel that way, so none slips from a copy that has yet to answer to one
// that has. In a merge they come from the other holders, so those are asked first.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "client/core/round.h"

namespace leasehold::client {

inline constexpr size_t kMaxPagesAtOnce = 256;

struct Page {
  PartitionId partition = 0;
  uint32_t from = 0;
  // Unless there is an error, all the copies' answers. Its listing has each key once, at its
  // highest version, in the order of their positions.
  wire::Survey survey;
  std::optional<Error> error;
  bool merging = false;  // So a key that one holder has listed may have been removed on another.
};

class Surveyor final : private Conversation {
 public:
  enum class Aim : uint8_t {
    kInspect,  // It waits for every merge.
    kRemove,   // In a merge with no room, it is told of each key that any holder has.
    kList,     // So is this, and its pages last. See wire::List.
  };

  Surveyor(Call& call, std::string_view prefix, Aim aim = Aim::kInspect)
      : call_(call), prefix_(prefix), aim_(aim) {}

  // A partition that cannot answer fails only its own page. A node that falls silent is soon passed
  // over, and its pages fail at once from then on.
  Result<> fetch(std::span<Page> pages);
  // Pauses the call. Each node that was passed over is then asked again, and is waited for.
  Result<> pause();

 private:
  bool is_lasting() const { return aim_ == Aim::kList; }
  Result<> judge_gaps(std::span<Page> pages);
  Endpoint& next_copy(size_t i) const;
  void add_holders(size_t i, std::span<const NodeId> nodes);  // After the restorer.
  bool ask(Round& round, size_t i);
  bool emit(size_t i, uint32_t id, Stream& stream) override;
  void on_reply(size_t i, const Reply& reply) override;
  void on_failure(size_t i, const Error& error, bool sent) override;
  rpc::Effect effect() const override { return rpc::Effect::kNone; }

  Call& call_;
  std::string_view prefix_;
  Aim aim_;
  std::shared_ptr<const Routes> routes_;
  std::span<Page> pages_;
  std::vector<size_t> answered_;                // For each page, how many of its copies.
  std::vector<std::vector<uint16_t>> holders_;  // For each page, the members to ask, in order.
  absl::flat_hash_map<const Endpoint*, Error> passed_over_;
  absl::flat_hash_set<const Endpoint*> waited_for_;
};

}  // namespace leasehold::client
