// Brings a `reads` object's tally to its other copies. No read waits for this.
//
// Invariant: news is told again until every other copy in the chain, joiners included, has said in
// one term that it has heard. What a joiner hears during the value's own fill does not count, since
// it may have had no object to note it on.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// `source` is a message from a copy that needs no telling, or null.
void spread(const Locked& at, std::string_view key, Version version, wire::Tally total,
            Time hold_until, const wire::Counts* source = nullptr);
void acknowledge(const Locked& at, const wire::Counts& counts);
void take_acknowledgement(const Locked& at, const wire::CountsHeard& heard);
// For the timer. It covers all the partitions of the shard.
void retell_news(const Locked& any);

}  // namespace leasehold::replication
