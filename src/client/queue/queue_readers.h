// The calls' side of a queue with readers. See queue/tickets.h for the nodes' side.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/mutex.h"
#include "client/core/call.h"
#include "client/queue/queue_items.h"

namespace leasehold::client {

// A node refuses a handle whose readers are not those of its own items, but it may have none. So a
// process asks every node once, before it first uses a queue with readers.
class Agreements {
 public:
  Result<> check(Call& call, std::string_view queue, std::string_view readers);
  // For a put of some of an item's parts. It asks only where the queue may have items of one copy.
  Result<> check_copies(Call& call, std::string_view queue, bool single);

 private:
  Result<> ask_once(Call& call, const wire::Inspect& check);

  Mutex mutex_;
  absl::flat_hash_set<std::string> checked_ ABSL_GUARDED_BY(mutex_);  // The requests.
};

// For a put that a node has refused with Reason::kOtherReaders. If this succeeds, it may go again.
Result<> announce_readers(Call& call, std::string_view queue, std::string_view readers);

// As keys have them. The options have been checked.
inline std::string readers_of(const QueueOptions& options) {
  return options.readers.empty() ? "" : *wire::join_readers(options.readers);
}
// The name of the queue that such a take asks for. See wire/reader_names.h.
Result<std::string> name_for_take(std::string_view queue, std::string_view readers,
                                  const TakeOptions& options);
Result<> check_reader(std::string_view readers, std::string_view reader);

// The additions have a value for each of `count` items.
Result<> check_additions(const Additions& add, size_t count);
// Ends their reader's turn with the items, which are tickets. Item i has the values at `places[i]`.
// Each gives false if the reader was done with it already, or it has gone.
std::vector<Result<bool>> end_turns(Core& core, std::span<const Finishing> items,
                                    wire::Addition::Kind kind, const Additions& add,
                                    std::span<const size_t> places);

}  // namespace leasehold::client
