# Groups, and the keys that were stored before them

## The problem

On 60 nodes, a batch of 64 independent keys gives each node about one object, so nothing shares a message. A hash tag
puts a group in one partition. But a key may be any bytes, so no syntax was free: `{"step": 7}` has a tag, and earlier
releases stored it in the partition of its whole text. The new rule would look for it on other nodes, and call it a miss.

## Options

| Option | Verdict |
|---|---|
| Look in the old partition after a miss | Dropped on paper. A put must then remove the old key too, in another partition and not atomically, and `if_absent` has two places to ask |
| Move the old keys after the upgrade | Dropped on paper. It needs a client inside the node, room on full nodes, and new versions, and tagged keys are unavailable while any partition is down |
| The client marks a grouped key with bytes that no old key has | Dropped on paper. Nodes need no rule, but the mark costs memory for each object, and leaks into listings and prefixes |
| Record the rule in the map and the segment, for good | Right, but no upgraded cluster would ever have groups |
| **Record it, and change it when no key would move** | Built, in `748793f` |

A change of rule in a running cluster would have to stop tagged puts on every node first. But a process that no map has listed
has taken no write. So each node reports whether it found a tagged key in its segment, and the editor changes the rule only if
every member is such a process and none did. A cold start already waits for slow members, so this added one condition
and no state. The price is that a cluster with one old tagged key has no groups until that key is gone and it is restarted.

The rule had to reach some thirty places that hash a key, and a client hashes before it has a map. So the hash carries both
partitions, in different bits, and only the step from hash to partition takes the rule. The position within a partition
still comes from the whole key. That is why a large group needs nothing new from the index, cursors or repair:
`tests/cluster/groups_test.cc` repairs, lists and removes one of 50,000 keys. With 2 million keys in one group, the partition's
table grows in one step, and the slowest batch of puts took 27 ms against a median of 0.2.

`tests/cli/test_upgrade.py` opens segments and etcd records that `9552bd5` and `dfb6289` wrote, with tagged keys. It
failed for all six cases while some call sites still assumed the new rule.

## Wrong guesses

- "Only users' keys can have braces by accident." A prefix mark spells out a hash, and searches for a salt that puts it
  in a given partition. About one mark in a thousand would have had a tag, and that search would never have ended. Keys that begin
  with `0xff` have no group.
- "A lone node should hash whole keys, since a group can only crowd one of its shards." A work queue places each item in a chosen
  partition, which without tags takes about 4,096 hashes. So a lone node groups too.
- "Eviction does not care where keys are." It sampled three shards for each victim, and with groups of 2,000 lost 30 reads on a 512 MiB node
  where an exact LRU lost none. [It no longer samples](../store/eviction.md#order-across-shards).

## Balance

The fullest of 60 nodes over the mean, with two copies, objects of 27 KB and full nodes. It is computed from a uniform
hash, as the median of five draws, and the 400 GB column stops at 8 million groups.

| Objects in a group | 512 MiB | 400 GB |
|---|--:|--:|
| 1 | 1.02 | 1.01 |
| 64 | 1.12 | 1.01 |
| Log-normal, median 64, sigma 1 | 1.24 | 1.02 |
| Log-normal, median 64, sigma 2 | 4.4 | 1.14 |
| Pareto 1.1, from 16 to 65,536 | 3.6 | 1.06 |
| 4,096 | 2.1 | 1.05 |

Twelve real nodes with 120,000 objects gave 1.01, 1.09, 1.26 and 2.95 for the first four rows, and 1.60 for the last. On nodes of 64 MiB, one
group of the fourth row had more objects than a shard has slots, and evicted its own.

The largest group decides it. Placing partitions by their bytes would not help at that point, since one group cannot be split.
