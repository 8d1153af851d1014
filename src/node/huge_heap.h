// A node that shares its core starts each turn with no page translations, and its partitions and
// shards lie on over a thousand small pages. See journal/the-nodes-turn.md.
#pragma once

namespace leasehold::node {

// Has the next few MiB that this thread allocates come from huge pages, where the allocator and the
// kernel allow. Other threads' heaps stay as they are, since each would take 2 MiB or more.
void prepare_huge_heap();

}  // namespace leasehold::node
