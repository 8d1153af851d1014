#include "client/reads/stalled.h"

namespace leasehold::client {

StalledReads::StalledReads(Core& core, Reader caller) {
  if (is_stalled == nullptr || rpc::Task::current() != nullptr) return;
  core.own_leases.for_each([&](const Holding& lease) {
    if (!lease.is_on_its_way() || lease.reader() == caller || !is_stalled(lease.reader())) return;
    Reads& reads = reads_[{lease.key_hash, lease.grant.version}];
    ++reads.stalled;
    reads.left = std::min(reads.left, lease.grant.reads_left);
  });
}

bool StalledReads::are_the_last(uint64_t hash, Version version) const {
  const auto found = reads_.find(std::pair(hash, version));
  return found != reads_.end() && found->second.stalled >= found->second.left;
}

}  // namespace leasehold::client
