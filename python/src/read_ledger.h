// The reads that one function under aio.call has made, and that have yet to count, by key.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <string>

#include "base/units.h"
#include "held_reads.h"

namespace leasehold::python {

class ReadLedger {
 public:
  // Until it has reached its bound, it has room for a batch of any size. After that, it has room
  // only for more reads under the leases that it holds.
  Result<> check_room(const HeldReads& reads) const;
  void add(HeldReads reads);

  bool has(std::string_view key) const { return by_key_.contains(key); }
  size_t whole_reads(std::string_view key, Version version) const;
  std::vector<std::string> keys_with(std::string_view prefix) const;
  // Whether `holds` for the version, and the reads then left, of any of that client's reads.
  bool any_read(const Client& client, std::string_view key,
                absl::FunctionRef<bool(Version, uint32_t)> holds) const;

  HeldReads take(const std::string& key);
  HeldReads take_all();

 private:
  static constexpr size_t kMostLeases = 16384;
  static constexpr uint64_t kMostBytes = kGiB;

  struct OfKey {
    HeldReads reads;
    absl::flat_hash_set<client::Holding*> leases;  // Those reads keep them.
  };

  std::map<std::string, OfKey, std::less<>> by_key_;
  size_t leases_ = 0;
  uint64_t bytes_ = 0;
  uint64_t most_bytes_ = kMostBytes;
};

}  // namespace leasehold::python
