// A work queue: writers put items, and takers get them without knowing their keys. Each item is
// leased to one taker at a time, through failovers and restarts too, and stays until one of them
// says that it is done.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "leasehold/lease.h"
#include "leasehold/queue_stats.h"
#include "leasehold/result.h"

namespace leasehold {

namespace client {
class PerProcess;
class Core;
class Claims;
class Taking;
struct ShareState;
}  // namespace client

class Client;
class Share;

// These are the handle's, and are stored nowhere. Give all of a queue's users the same.
struct QueueOptions {
  uint64_t limit = 0;  // Writers wait while the queue holds this many bytes. Zero means no limit.
  uint32_t max_deliveries = 10;  // An item is set aside after this many with no done().
  // Writers wait while this many are reserved, ready or taken. Zero means no limit.
  uint64_t max_items = 0;
  // Each of these gets every item, which is stored once and goes when all are done with it. Names
  // have letters, digits, '_', '-' and '.'.
  std::vector<std::string> readers;
  uint32_t copies = 0;  // Of the items that this handle puts, as in PlaceOptions.
};

struct QueueItem {
  Bytes data;
  std::optional<uint64_t> step;  // An item without one is never below a `min_step`.
  Bytes header;                  // Stored in front of `data`.
  uint8_t format = 0;            // For the taker. The Python package uses 0 for plain bytes, and 1.
  std::span<const Bytes> rest;   // Stored after `data`.
};

// Some parts of one item. Other writers may put the others.
struct QueueParts {
  std::string_view item;  // Names have 1 to 255 bytes.
  uint32_t parts = 0;     // That the whole item has, up to 1,024. With readers, 0 leaves it open.
  std::span<const std::string_view> names;
  std::span<const QueueItem> values;  // One for each name.
};

// What a reader adds to some items: for each new part, its name and one value for each item.
struct AddedPart {
  std::string_view name;
  std::span<const QueueItem> values;  // Their steps are ignored.
};
struct Additions {
  std::span<const AddedPart> parts;
  Duration wait{0};  // For room on the items' nodes. They never wait for the queue's `limit`.
};

// The name of the one part of an item that was put whole, under a name.
inline constexpr std::string_view kOnlyPart{"\0", 1};

struct ReserveOptions {
  std::optional<uint64_t> step;  // Also that of the item's parts that are put without one.
  uint64_t size = 0;             // Parts up to this in all then never wait for the `limit`.
  Duration wait{0};              // For a place.
};

struct QueuePutOptions {
  Duration wait{0};  // For room, on a node and within the limit.
  Duration ttl{0};   // The item is removed after this long. Zero means no limit.
};

struct TakenItem {
  std::string key;
  std::byte* data = nullptr;  // Null until it is fetched.
  uint64_t size = 0;
  std::optional<uint64_t> step;
  uint8_t format = 0;
  // It has been delivered before, or may have been by a node that has failed or is cut off.
  bool redelivered = false;
  size_t number = 0;  // How many items the take had found before it. Some of those may be left out.
  // For `buffers` to set if it has no memory for this one. The take fails, and the item has had a
  // delivery, so that it is set aside in the end.
  bool too_large = false;
  // An item that is made of parts has no data of its own. They are in the order of their names.
  std::string name;
  std::vector<TakenItem> parts;
  // Set if `data` is a node's memory, which is read-only. Copy it to use that after the batch.
  std::optional<View> view;

  Bytes value() const { return {data, data == nullptr ? 0 : size}; }
  // What has the bytes of an item that was put whole: itself, or its kOnlyPart. Otherwise null.
  const TakenItem* whole() const;
  uint64_t whole_size() const;  // With that of its parts.
};

// Sets each item's `data` to `size` bytes of the caller's. It is given parts in place of their
// item, and they have its `number`.
using ItemBuffers = std::function<void(std::span<TakenItem>)>;

// What a take does about `min_step`.
enum class Stale : uint8_t {
  kDrop,  // The items below it that the take meets are dropped, reserved ones too.
  // It drops nothing, and gives the lowest steps of the whole queue. It gives none while an item
  // that is reserved at `min_step` or below would be among them.
  kWait,
};

struct TakeOptions {
  Duration wait{0};        // For `at_least` items. The batch then has however many have come.
  size_t at_least = 1;     // At most the count that is asked for.
  uint64_t min_step = 0;   // See Stale.
  bool set_aside = false;  // Takes only the items that have been set aside.
  ItemBuffers buffers;     // Without it, the batch owns the bytes.
  // For ranks that take together: each gets `at_least` items, or none gets any. It is called once,
  // with whether this rank has that many, and must say whether all have.
  std::function<bool(bool)> group;
  // For a tool that does not know the job's `max_deliveries`. An item that has been delivered keeps
  // that of its last taker.
  bool keeps_max_deliveries = false;
  bool fetch = true;  // If not, the items have no bytes. A Share fetches them.
  bool view = false;  // Maps the items that have a copy on this host, and copies only the rest.
  Stale stale = Stale::kDrop;
  // These are for a queue with readers. An item is ready once it has both lists of parts.
  std::string reader;
  std::vector<std::string> parts;  // It fetches only these, or all if there are none.
  std::vector<std::string> after;
};

struct FetchOptions {
  bool view = false;  // These are as for a take.
  ItemBuffers buffers;
};

using ItemMemory = std::vector<std::unique_ptr<std::byte[]>>;  // NOLINT(modernize-avoid-c-arrays)

// Items, verified, under leases that renew themselves. It hands back what is not done when it
// leaves scope. It may be used from any thread, and may outlive its Queue. In a forked child it
// holds nothing, but gives shares.
class Batch {
 public:
  Batch(Batch&&) noexcept = default;
  Batch& operator=(Batch&& other) noexcept;
  ~Batch();

  std::span<const TakenItem> items() const { return items_; }
  // The names of the items that were dropped, or the keys of those with none. One that a waiting
  // take has had another node drop is in the next batch that asks that node.
  std::span<const std::string> dropped() const { return dropped_; }
  bool holds_any() const;  // Whether any is neither done nor handed back.

  // Frees items. For each item, at most one call by any taker gives true. False means that it was
  // done already, or has been dropped or has expired. After an error, it may be done or not.
  // None is freed if this process has had a view of one, from a take or a share, that has failed.
  std::vector<Result<bool>> done();
  // In a queue with readers it is so for each reader, which may `add` parts. Each item then gets
  // all of them in the same step, or none, and only while its lease is live.
  std::vector<Result<bool>> done(std::span<const size_t> indices, const Additions& add = {});
  // The same, but this reader is given the items again, and their deliveries count from zero.
  std::vector<Result<bool>> hand_back(std::span<const size_t> indices, const Additions& add);
  // Some of its items, for use elsewhere. The batch still renews them, and hands them back.
  Result<Share> share(std::span<const size_t> indices) const;
  // A share of all. The batch no longer hands them back, and its client renews each until a share
  // has finished it or handed it back.
  Result<Share> detach();
  // Lets other takers have at once what is not done. Repeating it is harmless. It counts towards
  // `max_deliveries`, unless the take ended short of `at_least`, done() has not been called, and no
  // exception is in flight.
  void hand_back();
  void hand_back_failed();  // The same, but it always counts.
  void hand_back_unread();  // The same, as if the items had not been delivered.
  void abandon();           // Forgets the leases, as a crashed taker would.

 private:
  friend class client::Taking;
  friend class Queue;
  Batch() = default;
  std::vector<Result<bool>> end(std::span<const size_t> indices, const Additions& add,
                                bool goes_on);
  void let_go(void (*mark)(client::Claims&));

  std::shared_ptr<client::PerProcess> cores_;
  std::shared_ptr<client::Core> core_;
  std::shared_ptr<client::Claims> claims_;  // By the items' numbers.
  std::vector<TakenItem> items_;
  ItemMemory memory_;
  std::vector<std::string> dropped_;
};

// It is safe across threads and fork(). A queue needs no creating: it is the items with its name.
class Queue {
 public:
  const std::string& name() const { return name_; }

  // Once this succeeds, the item is on every copy. After kUnavailable, it is there once or never.
  Result<> put(const QueueItem& item, const QueuePutOptions& options = {}) const;
  std::vector<Result<>> put_many(std::span<const QueueItem> items,
                                 const QueuePutOptions& options = {}) const;
  // The item is ready once it has all its parts. A part that it has already does nothing, and nor
  // does any for 10 minutes after the item is done, so a put may always be repeated. It gives true
  // for a part that this call has stored, and false for a repeat.
  std::vector<Result<bool>> put_parts(const QueueParts& parts,
                                      const QueuePutOptions& options = {}) const;
  // The same for items of different names, at once. It gives a result for each value, in order.
  std::vector<Result<bool>> put_parts_of_many(std::span<const QueueParts> items,
                                              const QueuePutOptions& options = {}) const;
  // An item of one part, kOnlyPart.
  Result<bool> put_named(std::string_view name, const QueueItem& item,
                         const QueuePutOptions& options = {}) const;
  // Waits for a place under `max_items` and `limit`, and this client renews it until the item is
  // finished, by any writer. False if it is finished or has ended already. A second call for the
  // item replaces the first.
  Result<bool> reserve(std::string_view item, const ReserveOptions& options = {}) const;
  // Gives up this client's reservation. After an error, it lapses within a lease TTL.
  Result<> unreserve(std::string_view item) const;
  // Up to `count` items, roughly the oldest. It is empty if no node that is up had one ready.
  Result<Batch> take(size_t count, const TakeOptions& options = {}) const;

  // The share that gave that text(), in any process.
  Result<Share> share(std::string_view text) const;

  // With a reader, they are of the items that it has yet to finish, and have no bytes.
  Result<QueueStats> stats(std::string_view reader = {}) const;
  // Removes every item, taken or not.
  Result<> clear() const;

 private:
  friend class Batch;
  friend class Client;
  friend class Share;
  Queue(std::shared_ptr<client::PerProcess> cores, std::string_view name, QueueOptions options)
      : cores_(std::move(cores)), name_(name), options_(std::move(options)) {}
  Client client() const;

  std::shared_ptr<client::PerProcess> cores_;
  std::string name_;
  QueueOptions options_;
};

// The verified bytes of a share's items.
struct Fetched {
  std::vector<TakenItem> items;
  ItemMemory memory;
};

// Some items of a batch, which any thread or process may fetch and finish while their taker renews
// them. It holds nothing itself. Once an item's lease has ended, calls fail with kLeaseInvalid.
class Share {
 public:
  std::span<const TakenItem> items() const;  // They have no bytes.
  std::string text() const;                  // For Queue::share().
  Result<Share> share(std::span<const size_t> indices) const;

  Result<Fetched> fetch(const FetchOptions& options = {}) const;
  // As a batch's, but it frees an item only under its lease.
  std::vector<Result<bool>> done() const;
  std::vector<Result<bool>> done(std::span<const size_t> indices, const Additions& add = {}) const;
  std::vector<Result<bool>> hand_back(std::span<const size_t> indices, const Additions& add) const;
  Result<> hand_back() const;  // What is not done. It counts towards `max_deliveries`.

 private:
  friend class Batch;
  friend class Queue;
  Share(Queue queue, std::shared_ptr<const client::ShareState> state)
      : queue_(std::move(queue)), state_(std::move(state)) {}
  std::vector<Result<bool>> end(std::span<const size_t> indices, const Additions& add,
                                bool goes_on) const;

  Queue queue_;
  std::shared_ptr<const client::ShareState> state_;
};

}  // namespace leasehold
