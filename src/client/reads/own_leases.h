// A client's leases on `reads` objects. A head withholds such an object while leases could use its
// last reads, and cannot tell whose they are. So a reader says which it need not wait for. Any
// thread may use this.
#pragma once

#include <absl/container/btree_set.h>

#include "base/recent.h"
#include "client/reads/counts.h"

namespace leasehold::client {

class Holding;

// Each thread and task is a reader of its own, unless it is made to work for another. No number is
// used twice.
using Reader = uint64_t;
Reader new_reader();
Reader this_reader();

class AsReader {
 public:
  explicit AsReader(Reader reader);
  AsReader(const AsReader&) = delete;
  AsReader& operator=(const AsReader&) = delete;
  ~AsReader();

 private:
  Reader outer_ = this_reader();
};

class OwnLeases {
 public:
  void list(Holding& holding, bool held);
  bool empty();
  // Over the readers' leases that are in force or on their way. `visit` runs under a lock.
  void for_each(absl::FunctionRef<void(const Holding&)> visit);
  bool has_placeholders() const { return placeholders_ > 0; }
  // Appends those that keep its place. See new_heads.h.
  void find_placeholders(const Holding& lease, std::vector<std::shared_ptr<Holding>>& found);
  // The node may have a lease of this client's that no Holding stands for, and that cannot be
  // named.
  void note_lost(uint64_t hash, const rpc::Endpoint& node);
  // One of its tokens is left to expire, or to another client of the same reader.
  void note_unreleased(const Holding& holding);
  // Sets those that the reader has on that version, in that process of a node.
  void tell(wire::Search& search, Reader reader, uint64_t hash, Version version,
            const rpc::Stream& node);

  // Releasing one by its token is a read, if it has been read in full.
  // Gives the count that it has added, if any, which then stands for the release.
  std::optional<Counts::Ticket> count_by(const wire::TokenBytes& token);

 private:
  // The leases on one key that no Holding stands for.
  struct Strays {
    Version version = 0;
    uint32_t lost = 0;
    uint32_t unreleased = 0;
    uint32_t just_lost = 0;  // These are taken to be on the next version that is heard of.

    void hear_of(Version latest) {
      if (std::exchange(version, latest) != latest) lost = unreleased = 0;
      lost += std::exchange(just_lost, 0);
    }
  };

  Mutex mutex_;  // A holding's lock may be taken under it.
  absl::btree_set<std::pair<uint64_t, Holding*>> held_ ABSL_GUARDED_BY(mutex_);
  std::atomic<size_t> placeholders_{0};
  Mutex strays_mutex_;
  Recent<std::pair<uint64_t, NodeId>, Strays> strays_ ABSL_GUARDED_BY(strays_mutex_){32'768};
};

}  // namespace leasehold::client
