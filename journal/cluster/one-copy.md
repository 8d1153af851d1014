# One copy for what can be made again

## The problem

Every framework that we surveyed keeps one copy of its rollouts, and our user's nodes are nearly full. With two copies, a placed put also crosses the network once, and waits for its partner.
But weights on the same cluster need two. A model designed and built this. Only the chosen option was built, so the others have reasons and no numbers.

## Options

| Option | Why not |
|---|---|
| A flag on the put, in the same partitions | Reads try the tail, repair copies everything, and a handover changes the head. A failover would report a miss |
| Give some of the 4,096 partitions one copy | Keys that earlier releases stored hash to all of them |
| More partitions, in every map | While any node is down, its single partitions are closed. Every listing would be partial and every save refused, on clusters that never use them |
| **More partitions, added on first use** | Chosen. A node that is asked for one says so in its registration, and the editor adds them. It needs no option and no new request |

There are 4,096 of them, so that a node among 256 has 16, in as many shards.

## Which keys go there

Any bytes may be a key, so no form is free. A tag alone would not do: `key + "/reward"` is a natural key, and would have got one copy. So a placed key ends in 48 bits of a hash of all the rest. A queue's keys have the tag just after `/~queue/`.

A partition is worked out from the 64-bit hash alone, in hundreds of places, and every value of that hash was in use. One pattern of 20 bits now means a single partition. The one grouped key in a million that has it by chance gets other spare bits, and keeps its partition. Segments store keys and not hashes, so nothing is migrated.

The segment had room for the state of about 200 more partitions. Theirs takes the last 124 KiB of the log of absences, which was already allowed to be forgotten. So the format's number stays.

## Loss

A single partition follows the rules of a cluster with `--copies 1`, fresh copies included. Without those, `remove_prefix` of any prefix would wait for a node that is down. Three things differ:

- It is given up after `--rejoin-wait`. A cut cannot be told from a lost machine, so only time can end the wait without an operator. A newcomer or a drain ends a member's own wait early, so the editor times this one itself.
- A lost layer never waits for `recover`. The older data is dropped, so that no removed value comes back.
- The map has the term of the loss, and a key has the term of its naming. An absent key from before the loss is `lost`, and not a miss.

## Wrong guesses

- The key's term seemed enough. But a key that is loaded from another cluster may have a higher term, and its loss would have missed. It now has 24 bits of the cluster's id too.
- Leaving single partitions out of a queue's census seemed harmless. The simulator exceeded `max_items` in 2 seeds of 80. They now count, unless their node is down.
- The editor's word that a node is down seemed to fence it. But the other nodes may vouch for their old map without the editor, and two copies had made that safe. In one seed of 200, a node took a put after its partition had been given up. Two members must now have adopted the map first. With three copies, two members could be missing from the vouching, and a read missed. Now only one may be, once there are single partitions.
- A client whose map had no single partitions took them for vacant once no reply had named a newer map. But no node may have replied. It now asks only after it has surveyed the others.
- A listing's cursor has 13 bits for the partition, so it ran from the last single partition back to the first. That was found by reading.
- Weights list their own records, and refuse a partial listing. They now list the ordinary partitions only.
- The share of a `limit` for items of parts was divided by all 8,192 partitions, and so halved. That was found by reading.

## What it gains

One host filled four nodes of 16 MiB with kept values of 128 KiB (`tests/bugs/cases/one_copy/room_is_not_doubled.py`).

| | Two copies | One |
|---|--:|--:|
| The cluster | 253 | 512 |
| A job of 8 MiB | 63 | 128 |

`relay` by reference on 60 nodes of one machine, in the closed loop, three runs each on a noisy host (4% to 17% of the processor was stolen):

| With one copy | Thousands a second | CPU for each object, µs |
|---|--:|--:|
| Leasehold | 135, 127, 129 | 205 to 211 |
| memcached, placed alike | 160, 167, 175 | 134 to 137 |

Reads are the limit. A batch of 64 keys now meets about 39 nodes, where it met 26 pairs.

## What is left

- The end of the wait [no longer destroys the values](absent-copies.md).
- A node that was down made every listing partial and refused every save. The map [now lists the prefixes](../testing/one-copy-as-a-user.md) that have such values, so only those wait.
- A named item's node follows from its name, so it crosses the network, and cannot go round a node that is down.
