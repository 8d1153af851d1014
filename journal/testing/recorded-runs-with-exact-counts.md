# Recorded runs, once a count's fate travels

The model that [mended the counts](../replication/a-counts-fate-travels.md) ran parts of `make record`, so this is no independent check. The builds were at -O1, on four cores of a machine with a load of about 50.
**No run had a reader too many, a lost key or wrong bytes, and every run failed.**

| Seed | Nodes | Faults | Operations | Violations |
|---|---|--:|--:|---|
| 698730 | 6 in 3 racks | 3 | 126,223 | 23, all from a role that reused a save's folder |
| 698730 | The same | 9 | 420,596 | 5 clients died of a mistake in the new role, so jobs and saves were not checked |
| 698730 | The same | 15 | 797,352 | 11 late or failed |
| 467755 | 5 | 11 | 432,081 | 9: seven evictions from a job, a refused load, and a read of 0.14 s after a kill |

The load now spills plain values too, in `hog` and inside a job. In the last two runs a job at half of its limit, written from one host, lost none of 1,422 unread values.

| Seen | As far as it was traced |
|---|---|
| Seven asyncio calls were late, in `crashes` and a pause | In all but one, the other calls of that loop ended with them. That fits a count that [holds the loop](../replication/a-get-waits-for-its-count.md#a-count-that-no-node-has-need-not-hold-it), so `make record` can still fail for it |
| A take with a `timeout` of 1.5 s took 2.3 s in a storm | Not traced |
| Three removes failed "while the cluster was whole" | They are removes above a layer. The recorder's samples of the map stalled for 2 s just then, and 1,044 partitions changed. It had dated the whole cluster from before its first sample that showed one, and no longer does |
| Seven evictions from a job under its limit | The node had 84 of its 101 MB kept, in the repair of `kill-then-kill`. One pass evicted 26 plain objects of no job and then 20 of the job's. The checker's witness, another plain object, went 20 to 40 ms later. A value that repair is sending cannot be evicted, which would explain it, but the record does not show that. The earlier run's first such eviction was in that fault too |
| A load was refused, "since another load has begun" | The same client's last load had ended while a node was paused, and this one began 0.4 s after that node woke. Its lock had probably stayed there |

## Plain values lost on slow links

[Sixty machines](../speed/whole-placed-puts-on-sixty-machines.md) lost 1 to 48 in each run with slow links. Their reports do not say how late those reads were, so it is not known whether the readers were a turnover behind.
`relay` now reports that as `lost_read_wait`. In the runs above, with `lagging` and `slow-link`, every miss had its evictions in the nodes' logs, but the recorder does not judge their order.
