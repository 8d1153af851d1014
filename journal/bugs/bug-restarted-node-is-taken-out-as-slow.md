# A node that had only restarted was taken out as slow

**Found by** the recorder, in [two of its runs](../testing/recorded-runs-on-idle-cores.md) with `--one-copy`.

**How it showed.** A node was killed, and started again 4 s later. It was demoted 1.2 s after its return, and left out 0.5 s after that. When it was let back 20 s later, the same happened, and its wait doubled.
It went out each time in the middle of a merge, so `remove_prefix` and listings failed for as long as it was out.

**Cause.** While a node is down, others record the removals in its single partitions: one mark in each of its 819 for every `remove_prefix`. When it returns, it scans a partition for each mark.
A profile had its control threads at 0.72 of a core, where the others' had 0.32, and led by those scans. Writes waited 64 to 259 ms for it. A node that has more to do is spared, but only requests and bytes counted as work.

**Fix.** No peer names a node while it heads a merge that has room and a running sender. The planner already spared one that merges an ordinary partition.

| Option | Why not |
|---|---|
| Count the scans as work | Their weight beside a request would be a guess, and a merge has other steps |
| Spare it in the planner | Its peer's evidence would pile up meanwhile, and a node that is still demoted would go out as the merge ends |
| Ask that the ping be about as slow as the writes | A short processor answers pings in milliseconds. And a returning node's pings wait behind its new maps |
| Spare every node that is catching up | That lasts minutes on large nodes, and one whose link is still slow would hold up writes throughout. No run has shown the need |

The price is that a node which really is slow holds up writes until its merges have ended.

**Test.** `ANodeThatLagsWhileItsSinglePartitionsAreMergedIsJudgedOnlyAfterwards`.
