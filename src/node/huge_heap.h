// A node that shares its core starts each turn with no page translations, and its partitions,
// shards and connections lie on thousands of small pages. See journal/speed/the-nodes-turn.md.
#pragma once

namespace leasehold::node {

// Has the process's threads share one heap, whose next 16 MiB are huge pages if the kernel allows.
// They then share its lock too, so only one of them should be busy.
void prepare_huge_heap();

}  // namespace leasehold::node
