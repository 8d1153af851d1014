// Leases on shards, by key. Each is renewed until it is dropped, and is then released.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/core/call.h"
#include "client/reads/holding.h"

namespace leasehold::weights {

class ShardLeases {
 public:
  explicit ShardLeases(client::Core& core) : core_(core) {}
  ShardLeases(const ShardLeases&) = delete;
  ShardLeases& operator=(const ShardLeases&) = delete;
  ~ShardLeases() { keep_only({}); }

  // Leases those that it lacks, and gives false if one is missing. Each `turn` starts with another
  // copy, and 0 with this host's.
  Result<bool> add(client::Call& call, std::span<const std::string> keys, uint8_t turn = 0);
  // Leases the other copies of all that it has, as far as they are there and answer. They take
  // the place of leases that have ended. Gives whether it now has every copy.
  Result<bool> add_other_copies(client::Call& call);
  void keep_only(std::span<const std::string> keys);
  client::Core& core() const { return core_; }
  bool has(const std::string& key) const { return held_.contains(key); }
  size_t copies(const std::string& key) const { return has(key) ? held_.at(key).size() : 0; }
  client::Holding& of(const std::string& key, size_t copy = 0) const {
    return *held_.at(key)[copy]->holding;
  }
  Result<> check(const std::string& key) const;  // Fails if no lease on it is valid.

 private:
  struct Held {
    std::shared_ptr<client::Holding> holding;
    client::Pin pin{*holding};
  };

  // Gives false if one is missing.
  Result<bool> lease(client::Call& call, std::span<const std::string_view> keys, uint8_t turn);

  client::Core& core_;
  absl::flat_hash_map<std::string, std::vector<std::unique_ptr<Held>>> held_;
};

}  // namespace leasehold::weights
