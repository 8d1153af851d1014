# Listing a prefix at the cost of its matches

## The problem

A job removes a step's prefix at every step. Each copy walked all of its keys to find them, so 100 keys beside 0.1, 1 and 10 million others
took 0.06, 0.35 and 4.2 s at `dfb6289`. It also took a request to each copy of each of 4,096 partitions. The budget was 24 bytes for each object,
3% of `relay`, and no much slower restart.

## Options

| Option | Verdict |
|---|---|
| A B-tree of slots, in key order | Dropped on paper. Each of about 19 comparisons reads a slot and a record, for every put and every eviction, on each copy |
| A list for each "directory" | Dropped on paper. A prefix need not end at a slash, and keys need have none |
| Sort when a listing asks | Dropped on paper. The cost follows the puts since the last listing, and the first one pays for all |
| **Ordered ranges, each with up to 64 slots in no order** | Built, in `ede291b` |

This is a burst trie with a B-tree for its top. A put compares its key with the bounds alone. A removal clears one bit, which it finds through 4 bytes kept
for each slot. Stored keys are read only when a bucket splits, and at the two ends of a search.

The index is for a shard, and not a partition. With one for each partition, a search would read 4,096 boundary buckets, which is 200,000 keys.
Each entry has a byte for its partition instead.

## The requests

A listing by node, in key order, would be the natural protocol. But a survey's rules are for one partition: its copies answer in the chain's order and in one term,
and it may need a mark. So surveys stay as they were, and a first step (`f6c6764`) asks each node which partitions would have an empty one. It keeps the same order, so it takes one
request to each node for each place in a chain. A listing that finds most partitions occupied never takes that step.

## Results

All are from a busy shared machine. Times are medians of 21 calls from Python by TCP, for 100 keys that lie among the others in key order.

| Other keys | 0.1 million | 1 million | 10 million, or 4 on three nodes |
|---|--:|--:|--:|
| One node: `scan`; `remove_prefix`, ms | 0.47; 0.46 | 0.63; 0.58 | 0.52; 0.43 |
| Three nodes, two copies: the same | 2.5; 2.6 | 2.8; 3.2 | 3.7; 4.3 |

An earlier run on three nodes gave 0.95, 2.6 and 2.8 ms for `scan`. Its first figure was not repeated, and the load on the machine was changing.

| Cost | Keys in order | Keys at random |
|---|--:|--:|
| Metadata for each object, at 15 million | 16 B | 12 B |
| A put into the store alone, at 15 million: without; with | 1.27; 1.24 µs | 1.2; 3.7 µs |

In `relay` by TCP on four nodes of 640 MiB, a profile gave the index 3.3% of the nodes' CPU, which is 2.0% of that of nodes and clients. With groups of 64 it was 1.5% and 0.9%.

## What failed, and what is left

- The first version filled the index during recovery. One thread then took 645 ns for each object against 459 with keys in order, and 960 against 384 with keys
  at random. `5e8e2c4` fills it afterwards, 256 slots of each shard at each tick. That takes 37 s at 15 million objects, and a listing meanwhile walks every key, as it used to.
- Random keys on a node of 15 million cost 2.4 µs more for each put, in cache misses. Keys that share a step or a group are near each other, and do not.
- A page is in order of hash, so it must hash all of its partition's matches. Past 8,192 of them, or a quarter of the partition, it walks the partition instead. That shows only within one
  huge group: among 2 million keys with one tag, 1,000 took 2 ms to list, and 11,000 took 0.4 s.
- Bounds are as long as it takes to tell two keys apart, so keys that share their first several hundred bytes can pass the 24 B.
