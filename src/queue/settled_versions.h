// Keeps a run of confirmed items from speaking for one that its sender has yet to publish.
//
// Puts end in any order, and the last copy publishes first. So a run may span an item that only
// later copies know of. Were that taken for confirmed, its `done` would leave no receipt, and its
// standby or a retry would be delivered too.
#pragma once

#include <vector>

#include "wire/queue_messages.h"

namespace leasehold::queue {

class SettledVersions {
 public:
  // See Replica::first_unsettled(). What it gave at any earlier time is safe.
  explicit SettledVersions(
      std::vector<Version> first_unsettled = std::vector<Version>(kAllPartitions))
      : first_unsettled_(std::move(first_unsettled)) {}

  // Each run confirms only its settled part.
  std::vector<wire::Passed> bound(std::vector<wire::Passed> news) const {
    for (size_t i = 0, size = news.size(); i < size; ++i) {
      wire::Passed settled = news[i];
      Version& last = settled.lease.item.version;
      const Version end = first_unsettled_[settled.lease.item.partition];
      if (!settled.confirmed || settled.from == 0 || settled.from == last || last < end) continue;
      news[i].confirmed = false;
      last = end - 1;
      if (settled.from < end) news.push_back(settled);
    }
    return news;
  }

 private:
  std::vector<Version> first_unsettled_;
};

}  // namespace leasehold::queue
