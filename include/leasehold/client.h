// The Leasehold client. It is safe across threads and fork(), and connects lazily.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "leasehold/jobs.h"
#include "leasehold/lease.h"
#include "leasehold/queue.h"
#include "leasehold/result.h"
#include "leasehold/slices.h"
#include "leasehold/types.h"

namespace leasehold {

namespace client {
class PerProcess;
struct Internals;
}  // namespace client

enum class Transport : uint8_t {
  kAuto,  // Shared memory for nodes on this host, TCP for the rest.
  kShm,   // Shared memory, or an error.
  kTcp,
};

struct ClientOptions {
  Transport transport = Transport::kAuto;
  // How long a call retries without progress before kUnavailable. A `wait` is added to it.
  Duration timeout = std::chrono::seconds(10);
  // The shared secret, or a file that holds it. With neither, $LEASEHOLD_SECRET_FILE is read.
  // White space around it is ignored.
  std::string secret;
  std::string secret_file;
  // Names this client in a node's statistics. The default is program:pid@host.
  std::string name;
  // False makes a client that never releases, so that only expiry ends its leases.
  bool release = true;
  // Polled on the calling thread while a call blocks. True ends the call with kInterrupted.
  std::function<bool()> interrupted;
  // A call that takes this long writes a line to standard error, which says where the time went.
  // Zero means $LEASEHOLD_LOG_SLOW, or else never.
  Duration log_slow{0};
};

struct PutOptions {
  Retention retention;
  bool if_absent = false;
  Duration wait{0};  // How long to wait for room. What is freed goes to earlier waiters first.
};

struct PutItem {
  std::string_view key;
  Bytes data;
  PutOptions options;
  Bytes header;  // Stored in front of `data`, so that a caller need not join the two.
  std::span<const Bytes> rest;  // Stored after `data`, in the same way.

  uint64_t size() const {
    uint64_t total = header.size() + data.size();
    for (const Bytes part : rest) total += part.size();
    return total;
  }
};

// For a put whose key the system chooses.
struct PlaceOptions {
  Retention retention;
  Duration wait{0};
  // The --host whose node is to hold the values. The caller's own host is used if this is empty, or
  // if no node there can take them.
  std::string_view near;
  // 1 keeps one copy, for values that can be made again (docs/guides/one-copy.md). Otherwise they
  // get the cluster's number, which must be at least this.
  uint32_t copies = 0;
};

// One value, in pieces as in a PutItem.
struct PutValue {
  Bytes data;
  Bytes header;
  std::span<const Bytes> rest;
  std::optional<Retention> retention;  // In place of the call's.
};

// A range of a leased object, and where to copy it.
struct ReadItem {
  const Lease* lease = nullptr;
  MutableBytes buffer;
  uint64_t offset = 0;
};

// Asks the caller for `size` bytes to hold the value of key number `index`. To read only a range,
// the caller sets `offset`, and `size` to that of its buffer.
struct BufferRequest {
  size_t index = 0;
  uint64_t size = 0;
  std::byte* data = nullptr;  // Set by the caller. Null with a non-zero size fails that key.
  uint64_t offset = 0;
};

// Called with many keys at a time, and again for a key whose read is retried.
using BufferSource = std::function<void(std::span<BufferRequest>)>;

// Which leases get_leased() leaves in force.
enum class Leases : uint8_t {
  kAll,
  kCounted,  // Those of `reads` objects. Others may have ended already, which spares a message.
};

struct ObjectInfo {
  std::string key;
  uint64_t size = 0;
  Version version = 0;
  bool keep = false;
  uint32_t reads_left = 0;
  bool leased = false;  // On any copy.
};

struct ListPage {
  std::vector<ObjectInfo> objects;
  std::optional<uint64_t> next;  // The cursor of the next page, if there is one.
  bool partial = false;          // It may lack older keys, whose every copy is down.
};

struct NodeStats {
  std::string address;
  std::string json;  // One JSON object. docs/reference/metrics.md lists its fields.
};

struct NodeTransport {
  std::string address;
  std::optional<Transport> transport;  // kShm or kTcp. Empty if the node was not reached.
  std::string reason;                  // Why it is not kShm.
};

struct SaveSummary {
  std::string prefix;
  uint64_t objects = 0;
  uint64_t bytes = 0;
};

// Called often, on the calling thread, with how far a save or a load has come. It must not throw.
using ProgressReport = std::function<void(double fraction, uint64_t bytes)>;

struct LoadOptions {
  // Removes all that is under the save's prefix first. A load that then fails does not put it back.
  bool replace = false;
  ProgressReport progress;
};

template <typename T>
using Maybe = Result<std::optional<T>>;  // Empty on a miss.

using Keys = std::span<const std::string_view>;

// Is given the result of key number `index`, and says whether to go on.
using TakeValue = std::function<bool(size_t index, Maybe<std::string> value)>;

// Batch calls give one result for each item, in order. A `wait` on a read is how long to wait for
// missing keys to appear.
class Client {
 public:
  // `addresses` is HOST:PORT[,HOST:PORT...]. Any one node of a cluster is enough.
  static Result<Client> open(std::string_view addresses, ClientOptions options = {});

  // Gives the new version, or nothing if `if_absent` was set and the key exists.
  Maybe<Version> put(std::string_view key, Bytes data, const PutOptions& options = {}) const;
  std::vector<Maybe<Version>> put_many(std::span<const PutItem> items) const;
  // These give a new key that begins with `prefix`, which has no braces. The value goes to this
  // host's node if it can, and round nodes that are full or silent. A put that fails leaves
  // nothing.
  Result<std::string> put_under(std::string_view prefix, Bytes data,
                                const PlaceOptions& options = {}) const;
  std::vector<Result<std::string>> put_many_under(std::string_view prefix,
                                                  std::span<const PutValue> values,
                                                  const PlaceOptions& options = {}) const;

  // Each get leases, copies, checks and releases, and retries a read that fails its check.
  Maybe<std::string> get(std::string_view key, Duration wait = {}) const;
  std::vector<Maybe<std::string>> get_many(Keys keys, Duration wait = {}) const;
  // Calls `take` for each key as soon as that key has a result, on the calling thread. A read
  // counts only as its value is given. It fails only if it cannot begin, or is interrupted.
  Result<> get_each(Keys keys, const TakeValue& take, Duration wait = {}) const;
  // These give the number of bytes read: the buffer's size, or less where the object ends.
  Maybe<uint64_t> get_into(std::string_view key, MutableBytes buffer, uint64_t offset = 0,
                           Duration wait = {}) const;
  std::vector<Maybe<uint64_t>> get_many_into(Keys keys, std::span<const MutableBytes> buffers,
                                             Duration wait = {}) const;
  std::vector<Maybe<uint64_t>> get_many_with(Keys keys, const BufferSource& buffers,
                                             Duration wait = {}) const;
  // A get that leaves the release to the caller. The read counts towards `reads` only at release().
  std::vector<Maybe<Lease>> get_leased(Keys keys, const BufferSource& buffers, Duration wait = {},
                                       Leases held = Leases::kAll,
                                       HandOver when = HandOver::kOnReturn) const;

  Maybe<Lease> lease(std::string_view key, Duration wait = {}) const;
  std::vector<Maybe<Lease>> lease_many(Keys keys, Duration wait = {},
                                       HandOver when = HandOver::kOnReturn) const;
  // Lease::read_into and Lease::release for many of this client's leases at once.
  std::vector<Result<uint64_t>> read_many(std::span<const ReadItem> items) const;
  bool release_many(std::span<Lease> leases) const;
  bool release_many(std::span<Lease* const> leases) const;
  // Verified reads of parts of leased objects. Little more than those bytes crosses the network.
  Result<> read_slices(std::span<const SliceItem> items) const;
  // Sends any token, from any client, any number of times. A damaged one releases nothing. On the
  // lease's own client it is Lease::release(). Any other gives false for a `reads` object, since it
  // can neither count the read nor tell of it.
  bool release(std::string_view token) const;

  // These take no lease.
  Result<bool> contains(std::string_view key) const;
  std::vector<Result<bool>> contains_many(Keys keys) const;
  // A key that exists throughout a listing is on exactly one page, in no particular order.
  Result<ListPage> list(std::string_view prefix, uint64_t cursor = 0, size_t limit = 1000) const;

  // These say whether the key existed, or how many did. A lease never blocks them.
  Result<bool> remove(std::string_view key) const;
  std::vector<Result<bool>> remove_many(Keys keys) const;
  // `partial` is as in a listing. The keys that it would lack are removed too, but not counted.
  Result<uint64_t> remove_prefix(std::string_view prefix, bool* partial = nullptr) const;
  // An empty prefix is refused, since it is usually a mistake. This is how to mean it.
  Result<uint64_t> remove_all(bool* partial = nullptr) const;

  // A handle to the work queue of that name. It sends nothing.
  Result<Queue> queue(std::string_view name, const QueueOptions& options = {}) const;

  // Creates a job or changes its settings, and gives its secret.
  Result<std::string> create_job(std::string_view prefix, const JobOptions& options) const;
  Result<std::vector<JobInfo>> jobs() const;
  // Removes its objects too, and says whether it existed.
  Result<bool> remove_job(std::string_view prefix) const;

  // Writes all that is under the prefix, as it was at one instant, and consumes nothing. The
  // folder's last save is replaced once the new one is whole and on disk.
  Result<SaveSummary> save(std::string_view prefix, const std::string& folder,
                           const ProgressReport& progress = {}) const;
  // Stores a save under its prefix. Nothing changes if the prefix holds objects that are not to be
  // replaced, or the save is damaged (both kInvalidArgument), or if it cannot fit (kFull).
  Result<SaveSummary> load(const std::string& folder, const LoadOptions& options = {}) const;

  // One entry for each member. That of a node which is down has "up": false.
  Result<std::vector<NodeStats>> stats() const;
  // Connects to every node, and says how this client reaches each.
  Result<std::vector<NodeTransport>> transports() const;
  // Sends an operator's JSON request, such as drain or forget, to one node that is up.
  Result<std::string> admin(std::string_view request) const;

 private:
  friend class Queue;
  friend struct client::Internals;
  explicit Client(std::shared_ptr<client::PerProcess> cores) : cores_(std::move(cores)) {}
  std::shared_ptr<client::PerProcess> cores_;
};

}  // namespace leasehold
