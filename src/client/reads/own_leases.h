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
  // That token of the lease is left to expire.
  void note_unreleased(const Holding& holding, const wire::TokenBytes& token);
  // Another client's lease, whose reader uses this one too. It must outlive that.
  void borrow(Holding& holding, bool borrowed);
  // Sets those that the reader has on that version, in that process of a node.
  void tell(wire::Search& search, Reader reader, uint64_t hash, Version version,
            const rpc::Stream& node);

  // Releasing one by its token is a read, if it has been read in full.
  // Gives the count that it has added, if any, which then stands for the release.
  std::optional<Counts::Ticket> count_by(const wire::TokenBytes& token);

 private:
  using ByHash = absl::btree_set<std::pair<uint64_t, Holding*>>;

  // The leases on one key that no Holding stands for. Only their node knows which are in force.
  struct Strays {
    Version version = 0;
    uint64_t incarnation = 0;
    std::vector<uint64_t> sequences;  // Of the latest.
  };

  Mutex mutex_;  // A holding's lock may be taken under it.
  ByHash held_ ABSL_GUARDED_BY(mutex_);
  ByHash borrowed_ ABSL_GUARDED_BY(mutex_);
  std::atomic<size_t> placeholders_{0};
  Mutex strays_mutex_;
  Recent<std::pair<uint64_t, NodeId>, Strays> strays_ ABSL_GUARDED_BY(strays_mutex_){32'768};
};

}  // namespace leasehold::client
