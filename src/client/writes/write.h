// Puts, removes and finishes of any number of keys. Each takes effect once, however often it is
// sent, or the caller hears that no one can tell. See window.h.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/outlook.h"
#include "client/core/call.h"
#include "client/writes/abandoned_writes.h"
#include "wire/deliveries.h"

namespace leasehold::client {

// For a caller with rules of its own, as a load has for its lock. Each may be empty.
struct Writer {
  std::function<uint64_t()> new_id;
  std::function<Result<>()> may_send;  // It is asked before each attempt.
  // It is asked before each attempt of a write that cannot have happened yet. An error ends that.
  std::function<Result<>(const Routes&, PartitionId)> may_begin;
};

// Which reading of a head's ticks gives a write its floor.
enum class Reading : uint8_t {
  kLatest,  // So a retry is least likely to be too old.
  kFirst,   // Of its attempt. A fence then turns back all of a head's writes or none, in order.
};

Result<> check_put_options(const PutOptions& options);

// Each gives nothing if `if_absent` found the key. A load may have `deliveries` for each item.
std::vector<Maybe<Version>> write_puts(Core& core, std::span<const PutItem> items,
                                       const Writer& writer = {},
                                       Reading reading = Reading::kLatest,
                                       std::span<const wire::Deliveries> deliveries = {});

struct Attempted {
  Maybe<Version> result;
  bool in_doubt = false;  // It failed, and may have happened.
  SentWrite sent;
};
// Puts at most kWindow distinct keys, within the caller's call. Keys that are new are not looked
// for first, since during a repair each miss takes a tombstone on every copy. What leaves after
// `send_by` is refused, wherever the caller was held up. If `tentative`, the caller will try again
// should there be no room. If the call is one attempt, the first failure ends it, and the puts that
// it did not come to fail with Reason::kNeverSent. A node that is past `spill` refuses with
// Reason::kSpilt.
std::vector<Attempted> put_once(Call& call, std::span<const PutItem> items, bool keys_are_new,
                                Time send_by = kNever, bool tentative = false,
                                const Spill& spill = {}, const Writer& writer = {});

// wire::Remove explains these.
struct RemoveItem {
  std::string_view key;
  Version up_to = 0;
  std::string_view marked_prefix;
};
// Each says whether it removed a value.
std::vector<Result<bool>> write_removes(Core& core, std::span<const RemoveItem> items,
                                        const Writer& writer = {});
// The same within the caller's call, for keys that no other call writes.
std::vector<Result<bool>> write_removes(Call& call, std::span<const RemoveItem> items);
// Client::remove_many(), for that writer.
std::vector<Result<bool>> remove_keys(Core& core, Keys keys, const Writer& writer = {});

// wire::Finish explains these.
struct FinishItem {
  std::string_view key;
  Version seal = 0;
  uint64_t claim = 0;
};
// Each says whether the item was still there.
std::vector<Result<bool>> write_finishes(Core& core, std::span<const FinishItem> items);

}  // namespace leasehold::client
