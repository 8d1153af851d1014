// What a batch and a share both do with their items. A piece is what has bytes: a whole item, or a
// part of one.
#pragma once

#include "client/core/core.h"
#include "wire/queue_messages.h"

namespace leasehold::client {

// It has no key or parts yet.
TakenItem describe_item(const wire::ItemKey& key, uint64_t step, uint64_t size, bool redelivered,
                        size_t number);
void add_part(TakenItem& item, std::string key, uint64_t size);

template <typename Item>
std::span<Item> pieces_of(Item& item) {
  return item.parts.empty() ? std::span(&item, 1) : std::span<Item>(item.parts);
}

std::vector<size_t> all_indices(size_t count);
Result<> check_index(size_t index, size_t count);
Error parents_batch();

// Gives a view to each that has a sound copy on this host. If there are `versions`, it is of that.
void map_pieces(const Client& client, std::span<TakenItem> pieces,
                std::span<const Version> versions = {});
// To those that have no view: the caller's `buffers`, or else new `memory`.
Result<> give_buffers(std::span<TakenItem> pieces, const ItemBuffers& buffers, ItemMemory& memory);

struct Finishing {
  const TakenItem* item;
  wire::Held lease;
  bool needs_its_lease = true;

  // wire::Finish explains these two.
  Version seal() const { return item->parts.empty() ? 0 : lease.item.version; }
  uint64_t claim() const { return needs_its_lease ? lease.claim : 0; }
};
// Fails unless those items, which are of one take, can be given `add` for `count` of them.
Result<> check_end(std::span<const TakenItem> items, const Additions& add, size_t count,
                   bool goes_on);
// Item i has the values at `places[i]` of `add`. It finishes none if a view of one has failed.
std::vector<Result<bool>> finish_items(Core& core, std::span<const Finishing> items,
                                       const Additions& add, std::span<const size_t> places,
                                       bool goes_on);

}  // namespace leasehold::client
