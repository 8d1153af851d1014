// What the puts of whole items and those of parts have in common.
#pragma once

#include "client/core/call.h"
#include "wire/queue_messages.h"

namespace leasehold::client {

inline PutItem put_of(const QueueItem& item, std::string_view key = {},
                      const PutOptions& options = {}) {
  return {key, item.data, options, item.header, item.rest};
}

inline uint64_t size_of(const QueueItem& item) { return put_of(item).size(); }

Result<> check_item(const QueueItem& item, uint64_t limit);
Result<> check_part_name(std::string_view name);  // Or an item's.
Result<> check_key_of_part(std::string_view key);
Result<> check_has_groups(const Routes& routes);

// Any error but kUnavailable and kInterrupted says that nothing was stored, which is not known once
// an attempt is in doubt.
// For an item with one copy. Fails with Reason::kOnlyCopyDown.
Result<> check_holder_is_up(const Routes& routes, PartitionId partition);
Error error_of_put(const Error& last, bool in_doubt);

// If it is lost, the items only leave receipts. An admission must end before the next is asked for.
void send_confirm(Call& call, Endpoint& head, const wire::Confirm& confirm);

}  // namespace leasehold::client
