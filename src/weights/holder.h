// One reader's fetch: it waits for a set, following the writers, and then leases every shard that
// it needs, so that the set stays though it is replaced.
#pragma once

#include "client/core/helpers.h"
#include "weights/catalog.h"
#include "weights/set_reader.h"

namespace leasehold::weights {

class Holder {
 public:
  Holder(std::shared_ptr<Records> records, std::string_view name);
  Holder(const Holder&) = delete;
  Holder& operator=(const Holder&) = delete;

  // False if there is no newer set.
  Result<bool> hold(const HoldOptions& options);

  // Once it holds one:
  Version version() const { return version_; }
  const Contents& contents() const { return plan_->contents(); }
  bool patches() const { return reader_->patches(); }
  Result<bool> hold_every_copy();
  Result<> read(std::span<const MutableBytes> buffers, size_t first) const;

 private:
  using Histories = std::vector<delta::History>;

  Maybe<Manifest> await_other(const HoldOptions& options, Time until);
  Maybe<Manifest> other_than(Version version, Version& last);
  Result<> await_next(Version last, const HoldOptions& options, Time until);
  void start_prefetch(const Set& set, PrefetchOptions options);
  // These give false if the set is gone.
  Result<bool> plan(const Manifest& manifest, const HoldOptions& options);
  Result<bool> plan_and_lease(const Manifest& manifest, const HoldOptions& options, bool all_first);
  Result<bool> lease_all(const Manifest& manifest, const Histories& histories);
  Result<bool> lease(Histories histories, std::optional<Version> in_buffers);

  std::shared_ptr<Records> records_;
  std::shared_ptr<client::Core> core_;
  std::string name_;
  Catalog catalog_;
  std::string followed_;  // The ids of the last set that was prefetched,
  std::string settled_;   // and of the last that was announced and has had its verdict.
  std::optional<Plan> plan_;
  Version version_ = 0;
  std::optional<SetReader> reader_;
  ShardLeases leases_{*core_};
  // The reader does not wait for it, since its last steps may be held up at a slow node.
  std::optional<client::Sideline> prefetch_;
};

}  // namespace leasehold::weights
