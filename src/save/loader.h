// Reads a save's values in batches, to check them or to store them.
#pragma once

#include "client/listing/prefix_lock.h"
#include "save/promised_room.h"
#include "save/redone_items.h"
#include "save/workers.h"

namespace leasehold::save {

class Loader {
 public:
  // `report` is given the bytes that have been checked and stored, added up.
  Loader(client::Core& core, const FileReader& file, std::span<const NarrowQueue> narrow_queues,
         bool overwrites, std::function<void(uint64_t)> report)
      : core_(core),
        file_(file),
        narrow_queues_(narrow_queues),
        overwrites_(overwrites),
        report_(std::move(report)) {}

  Result<> check(const Entries& entries);
  // Queues' items arrive in their order. Every ttl counts from the first call.
  Result<> store(std::span<const Entry> entries, client::PrefixLock& lock, PromisedRoom& room,
                 RedoneItems& redone);
  Result<Version> store(const Entry& entry, std::string_view value, client::PrefixLock& lock) const;

 private:
  using Run = std::span<const Entry* const>;
  using Use = absl::FunctionRef<Result<>(Run, Bytes values)>;

  Result<> for_each_batch(Run entries, bool items_in_order, Use use);
  PutItem put_of(const Entry& entry, Bytes value) const;
  Result<> store_batch(Run batch, Bytes values, client::PrefixLock& lock,
                       RedoneItems& redone) const;

  client::Core& core_;
  const FileReader& file_;
  std::span<const NarrowQueue> narrow_queues_;
  bool overwrites_;
  std::function<void(uint64_t)> report_;
  std::atomic<uint64_t> done_{0};
  Time began_{0};
};

// Tries again after a fault, so the puts must bear repeating. It fails if one with `reads` may have
// been stored and consumed. A version is 0 if the key existed.
Result<std::vector<Version>> put_all(client::Core& core, client::PrefixLock& lock,
                                     std::vector<PutItem> puts,
                                     std::vector<wire::Deliveries> deliveries = {});

}  // namespace leasehold::save
