// A lease keeps one version of an object in place, so that its holder can read it directly.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "leasehold/result.h"
#include "leasehold/types.h"

namespace leasehold {

namespace client {
class Holding;
class Core;
struct Internals;
struct ViewState;
}  // namespace client

// When a lease on a `reads` object is its caller's. Until then it renews itself, and uses up none
// of those reads if its process dies. From then on, it uses one up if it expires.
enum class HandOver : uint8_t {
  kOnReturn,
  kLater,  // At Lease::hand_over(). It is for a layer that may yet fail to pass the lease on.
};

// What became of a whole read of a `reads=k` object. Any number of readers may lease one, and the
// first k counts have its reads.
enum class ReadOutcome : uint8_t {
  kNone,         // No count has been due.
  kCounted,      // It is one of the k, on every copy.
  kTooLate,      // Others had the k reads, or the version has gone.
  kRefused,      // No node took the count in time. Only before the lease's hand-over.
  kUnconfirmed,  // Nothing could tell in time. It may have counted, or may yet.
};

// An object's verified bytes. While any copy of a View exists, its memory stays mapped and its
// lease is held and renewed, even after Lease::release().
class View {
 public:
  Bytes bytes() const;
  // False if the bytes are a private copy: the node is remote, or the extents cannot be mapped.
  bool zero_copy() const;
  // Succeeds only if bytes() has been the stored value from the view's creation until now, under a
  // lease that has been in force throughout. It asks a remote node, and reads mapped bytes again.
  Result<> check() const;
  void forget_read() const;  // As Lease::forget_read.

 private:
  friend class Lease;
  friend struct client::Internals;
  explicit View(std::shared_ptr<const client::ViewState> state) : state_(std::move(state)) {}
  std::shared_ptr<const client::ViewState> state_;
};

// Releases itself when it leaves scope, and its read then counts once its last view has gone. It
// may be used from any thread, and may outlive its Client. In a forked child it is invalid and
// releases nothing.
class Lease {
 public:
  Lease(Lease&&) noexcept = default;
  Lease& operator=(Lease&& other) noexcept;
  ~Lease();

  std::string token() const;  // Opaque bytes. A renewal changes them.
  std::string node() const;   // The address of the node that granted the lease.
  std::span<const Extent> address() const;
  uint64_t size() const;
  Version version() const;
  bool counted() const;        // Whether the object was put with `reads`.
  Duration remaining() const;  // Zero once expired or released.

  // Verified reads. They fail with kLeaseInvalid, and never look the key up again. A slow one
  // renews this lease.
  Result<std::string> read() const;
  Result<uint64_t> read_into(MutableBytes buffer, uint64_t offset = 0) const;
  Result<View> view() const;

  // Whether release() would count towards `reads`: the whole object has been read.
  bool will_count() const;
  // What has been read so far will not count towards `reads`. A later whole read will.
  void forget_read();

  void hand_over();  // See HandOver. It does not wait, and repeating it is harmless.

  Result<> renew();
  // Waits only for a read to count, which it does even if views are open. True if the outcome is
  // kNone or kCounted. Repeating it is harmless.
  bool release();
  ReadOutcome outcome() const;
  void release_unread();  // forget_read(), then release().
  void abandon();         // Forgets the lease without releasing it, as a crashed reader would.

 private:
  friend class Client;
  friend struct client::Internals;
  explicit Lease(std::shared_ptr<client::Holding> holding) : holding_(std::move(holding)) {}
  std::shared_ptr<client::Holding> holding_;
};

}  // namespace leasehold
