// Publishes sets of weights to many readers, who each get one version whole or none of it. Readers
// that are waiting follow the writers and pass the bytes to each other, so that every link carries
// a set about once. A set is one stream of bytes from each writer, and an index that describes
// them.
#pragma once

#include "leasehold/client.h"

namespace leasehold::weights {

class Holder;
class Publication;
class StreamWriter;
namespace delta {
class Finisher;
class ShadowKeeper;
}  // namespace delta

// A writer's copy of the stream that it last wrote, from which it makes deltas. Keep one for each
// name and stream, from one publish to the next. Copies of it share the memory.
class Baseline {
 public:
  Baseline();

 private:
  friend class Draft;
  friend class Publication;
  friend class Writer;
  std::shared_ptr<delta::ShadowKeeper> keeper_;
  std::shared_ptr<delta::Finisher> finisher_;
};

struct PublishOptions {
  Bytes index;       // Readers get it before they choose what to read.
  Duration ttl{0};   // The set goes this long after its writing began. Zero means no limit.
  Duration wait{0};  // How long each put queues for room.
  // The size of the objects that streams are cut into. Zero chooses one from the size of the set.
  // Hosts do not share objects of 64 KiB or less.
  uint64_t shard_bytes = 0;
  // Writers that have a Baseline store only what has changed, and a reader that is up to this many
  // sets behind reads only that. It is at most 256. Sets with a ttl are stored whole.
  uint64_t deltas = 0;
  const Baseline* baseline = nullptr;  // That of this process's writer.
};

// Makes the parts, end to end, the one stream of the set called `name`, and frees older sets.
Result<Version> publish(const Client& client, std::string_view name, std::span<const Bytes> parts,
                        const PublishOptions& options = {});
// Gives whether there was a set. Readers that hold it still finish.
Result<bool> remove(const Client& client, std::string_view name);

// For a stream that ends where its writer stops. Its set's index is given to commit() instead, so
// readers cannot follow the writers.
inline constexpr uint64_t kOpenSize = ~uint64_t{0};

struct Stream {
  uint64_t size = 0;
  std::string host;  // Its writer's this_host(). A host that sends much is spared other work.
};
std::string this_host();

// A set that several writers fill, or one in several steps. Leaving scope frees it, unless it is
// or may yet become current.
class Draft {
 public:
  static Result<Draft> begin(const Client& client, std::string_view name,
                             std::span<const Stream> streams, const PublishOptions& options = {});
  Draft(Draft&&) noexcept;
  Draft& operator=(Draft&&) noexcept;
  ~Draft();

  std::string ticket() const;  // Text by which a Writer in any process finds this draft.
  // Publishes the set, given the receipt of each stream in order. `index` is for kOpenSize.
  Result<Version> commit(std::span<const std::string> receipts, Bytes index = {});

 private:
  explicit Draft(std::unique_ptr<Publication> publication);
  std::unique_ptr<Publication> publication_;
};

class Writer {
 public:
  static Result<Writer> open(const Client& client, std::string_view name, std::string_view ticket,
                             size_t stream, Duration wait = {}, const Baseline* baseline = nullptr);
  Writer(Writer&&) noexcept;
  Writer& operator=(Writer&&) noexcept;
  ~Writer();

  // Adds to the stream. The link idles between calls, so give each as much as there is.
  Result<> write(std::span<const Bytes> parts);
  Result<> read(uint64_t offset, MutableBytes buffer) const;  // What it has written.
  Result<std::string> receipt();  // Ends the stream, and gives text for commit().
  // For one with a Baseline, once the set is published. Frees the shards that it has replaced, and
  // begins a new base if one is due. The Baseline goes on storing that until it is next used, or
  // freed. The set stays published if this fails.
  Result<> finish();
  // For a writer that gives up on its draft. Frees what it wrote if the draft has been freed
  // already. Otherwise that goes with the draft, or is published with it.
  Result<> withdraw();

 private:
  Writer(std::shared_ptr<StreamWriter> writer, std::weak_ptr<delta::Finisher> finisher);
  std::shared_ptr<StreamWriter> writer_;
  std::weak_ptr<delta::Finisher> finisher_;  // Until finish().
};

struct Contents {
  std::string id;               // No other set has it.
  std::vector<uint64_t> sizes;  // Of its streams.
  std::string index;
};

struct Range {
  size_t stream = 0;
  Runs runs;
};

struct HoldOptions {
  // Gives nothing if the current set is still this version after `wait`.
  Version newer_than = 0;
  Duration wait{0};
  // Says what will be read of a set, which may never be published. It is called on the caller's
  // thread. The default is one range for each stream.
  std::function<Result<std::vector<Range>>(const Contents&)> choose;
  // Leases all of the set while `choose` runs, so that it cannot be freed meanwhile. A reader that
  // has been overtaken does so anyway. Readers that must get the same version should all set this.
  bool slow_choice = false;
  // For a reader that keeps its buffers from one set to the next: the version that they hold, or 0
  // at first. Only deltas are then read, and each shard whose checksums prove the buffers wrong.
  std::optional<Version> in_buffers;
};

// Keeps the chosen ranges of one set readable, though the set is replaced.
class Snapshot {
 public:
  static Maybe<Snapshot> hold(const Client& client, std::string_view name,
                              const HoldOptions& options = {});
  Snapshot(Snapshot&&) noexcept;
  Snapshot& operator=(Snapshot&&) noexcept;
  ~Snapshot();

  Version version() const;
  const Contents& contents() const;
  bool patches() const;  // Whether read() gains from what the buffers hold.
  // For a reader that cannot begin again with a newer set: this one then outlasts a node's failure.
  // False if some copy is missing or silent, which a later call may find.
  Result<bool> hold_every_copy();
  // Fills each buffer with a range's runs, end to end, beginning with range number `first`. No two
  // buffers may overlap. After kLeaseInvalid, hold the set again.
  Result<> read(std::span<const MutableBytes> buffers, size_t first = 0) const;

 private:
  explicit Snapshot(std::unique_ptr<Holder> holder);
  std::unique_ptr<Holder> holder_;
};

}  // namespace leasehold::weights
