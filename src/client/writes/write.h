// Puts and removes. A write keeps its identity through its retries, and tells the node how long ago
// it may first have happened, so that it takes effect once or the caller hears that no one can
// tell.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/core/call.h"
#include "client/writes/abandoned_writes.h"
#include "wire/deliveries.h"

namespace leasehold::client {

// The `data` of a finish is its `seal`, encoded, if it has one.
enum class WriteKind : uint8_t { kPut, kRemove, kFinish };

// Which reading of a head's ticks gives a write its floor.
enum class Reading : uint8_t {
  kLatest,  // So a retry is least likely to be too old.
  kFirst,   // Of its attempt. A fence then turns back all of a head's writes or none, in order.
};

// A put gives nothing if `if_absent` found the key, and a remove if it did not. The `data` of a
// remove is its wire::Remove::marked_prefix, and its `header` is its up_to, encoded, if any.
std::vector<Maybe<Version>> write_all(Core& core, WriteKind kind, std::span<const PutItem> items,
                                      Reading reading = Reading::kLatest);
// For a load, which has ids of its own, and may have `deliveries` for each item.
// `may_send` is asked before each attempt.
std::vector<Maybe<Version>> write_all(Core& core, WriteKind kind, std::span<const PutItem> items,
                                      Reading reading, std::span<const wire::Deliveries> deliveries,
                                      absl::FunctionRef<uint64_t()> new_id,
                                      absl::FunctionRef<Result<>()> may_send);

// Within the caller's call, for keys that no other call writes.
std::vector<Maybe<Version>> write_all(Call& call, WriteKind kind, std::span<const PutItem> items);

Result<> check_put_options(const PutOptions& options);

struct Attempted {
  Maybe<Version> result;
  bool in_doubt = false;  // It failed, and may have happened.
  SentWrite sent;
};
// Puts at most kWindow distinct keys, within the caller's call. Keys that are new are not looked
// for first, since during a repair each miss takes a tombstone on every copy. What leaves after
// `send_by` is refused, wherever the caller was held up. If `tentative`, the caller will try again
// should there be no room. If the call is one attempt, the first failure ends it, and the puts that
// it did not come to fail with Reason::kNeverSent.
std::vector<Attempted> put_once(Call& call, std::span<const PutItem> items, bool keys_are_new,
                                Time send_by = kNever, bool tentative = false);

// Client::remove_many(), with those ids for its writes.
std::vector<Result<bool>> remove_keys(Core& core, Keys keys, absl::FunctionRef<uint64_t()> new_id);

}  // namespace leasehold::client
