# What the fixes since 22cea203 cost the main job

Sixty full nodes, two copies, every client by TCP, on a VM of 32 cores that ran nothing else. The release and the new code took turns, three times each. No run had a wrong, failed or lost object.

```sh
bench/peers/compare.sh cluster --gib 30 --turns 1 --only leasehold --groups 1 --variants reads
```

| Relayed a second | `22cea203` | New code | Medians |
|---|--:|--:|--:|
| Halfway through the fixes, independent keys | 106,500; 111,000; 118,600 | 108,400; 110,700; 113,000 | 0% |
| Halfway, `reads=` | 90,840; 90,890; 91,930 | 84,210; 85,860; 90,800 | -6% |
| `5fc1074d`, independent keys | 98,670; 101,300; 104,800 | 101,700; 103,300; 105,000 | +2% |
| `5fc1074d`, `reads=` | 80,900; 81,340; 88,320 | 78,260; 83,250; 86,070 | +2% |

Nothing was made faster between the two series, and the release's own rate differs by 10% between them. So a cost of a few percent with `reads=` is neither shown nor ruled out.
Those runs switch threads 9% more often than the release's, 1.95 times for each object against 1.78, which fits the head's extra hop.

## Costs that were not timed apart

These came with the release 3f245ef8. Later work has removed some.

- A node copies each request, but not its value. A put is 9 bytes longer, and on a full node or in a job takes its shard's lock once more.
- A call that reads mirrors pings the granting node.
- The head answers every write, so a put or a counted read has a fourth hop.
- Tails head no partition, so their hosts' items cross the network up to twice more. Where such hosts' links are the limit, a queue is about a third as fast.
- A queue tells each copy of each confirmed put. A take that waits with items in hand makes a round trip before each wait, and one at its end.
- A restart among three nodes takes 0.66 s more.
- `remove_prefix` raises `Unavailable` in a slow merge, where it succeeded late.
- Most moves begin with a handover. Full nodes regroup only as fast as clients put.
- A job that overwrites during a save may wait for it, and other kept puts for a load's room. `put_many` copies values that do not come in a list, tuple or dict.
- A publish of deltas makes several listings. A fetch looks at its tensors twice, and with deltas leases the base too.
- A rollback waits for a dead reader's leases if it needs their room. After a loader's death, the next load or save waits up to 5 s.
- On Python 3.10 and 3.11 the package wraps `asyncio.tasks.ensure_future`, to see which tasks `wait_for` starts.
- A load that finds no room fails 80 s later. A stream leases every copy of its set.
- After a machine's loss, partitions keep stand-ins' writes and tombstones until they are whole. Every copy keeps notes of absent keys, in up to 24 MiB more of the segment.
- A copy that is up but cut from its partner is replaced with no `--rejoin-wait`, so full nodes evict for it. After a machine's loss, a last copy that is cut from all other nodes makes listings and first misses wait.
- A load waits up to 5 s after a killed removal, and the removal of a prefix that has been loaded walks it twice. While half of the nodes are silent, a removal waits for a third of its time. An operator's order takes one more round trip. A copy that returns may be sent a `reads` object again in full, outside `--repair-rate`.
- A cancelled publish takes up to 2.5 s longer while a node is silent, and a gloo rank notices the last one up to 2 ms late. A merge waits for a stand-in that is up but cut off.
- If etcd is lost during a handover, those puts wait 1.5 s. Releases in turn at a dead node can take a TTL and a `timeout` in all.
