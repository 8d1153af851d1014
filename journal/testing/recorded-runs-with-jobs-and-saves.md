# Recorded runs with jobs and saves

[The recorder](../../tests/recorder/README.md) is now one of the tests. It has new rules for counted reads, racks, `leasehold stop`, deltas and streams, items of parts, jobs and saves.
Its limits are as in [the last runs](recorded-runs-on-the-new-path.md). One constant was wrong: it rounded kept sizes up to 64 bytes, and the segment rounds to 16.

## The runs

**None passes.** None has wrong bytes, an unexplained loss, a revived key, two takers or a save of two instants. Each had three cores, where it wants eight, and half the usual rate of calls. Compilers or tests shared those for a part of the last three.

| Seed | Nodes | Faults | Operations | Violations |
|---|---|--:|--:|---|
| 32183 | 5 | 5 | 138,904 | 34 by a job's secret |
| 22837 | 6, in 3 racks | 42 | 1,465,344 | 390 by a job's secret; a save and a load failed; 1 false `redelivered`; 2 late calls; 2 fetches failed after a counted loss |
| 7639 | 6, in 3 racks | 15 | 621,241 | A save failed; 3 false `redelivered`; 3 puts failed in faults of racks |
| 27827 | 6, in 3 racks | 42 | 1,416,098 | 9 saves and loads failed; 4 false `redelivered`; 4 low counts; 6 calls with a timeout of 1.5 s were late or failed |
| 11784 | 5 | 38 | 1,011,776 | 2 puts to a queue took over 1.5 s in a fault |

The last ran on the newest build, "Record when remove_prefix warns of a low count", and caught all 82 lies that its record had calls for.

| Violation | What is known |
|---|---|
| A job's secret read and removed a key outside it | Those builds came before "Confine a job's secret to its prefix". They show that the rule can fail. No later run has it |
| A first delivery said `redelivered` | Every change of head marks its items so, and pairs went on regrouping for 35 to 50 s after a fault. The promise named only failovers and restarts |
| `remove_prefix` counted 17 to 23 of 24 keys | The one that was traced came while two nodes were down, when it is documented to count too few and warn. The recorder had dropped warnings, so that one was given is not proved. It now records them, and still reports the count |
| "The node cannot tell what the write did", after 2 s of 10 | Not traced. It fits a put that is in doubt while every copy of its partition is replaced in turn |
| Late calls | Not traced, since the cores were all busy |

Seed 13167's slow call after the editor's death is still not traced. In seeds 22837 and 11784 that fault held a put for 0.6 and 0.4 s.

A node that returned logged only a job's objects as evicted, though the job was far under its limit. Probably its share was nothing, since its partitions had moved. No client missed one.

## Saves while partitions move

Regrouping edits the map 6 to 18 times a second. A snapshot needed all 4,096 terms to be as in the client's map, at the hold and again at the cut. By reading, a cut that could no longer succeed was also repeated for 1 s, with the prefix's writes held.

| Design | Saves and loads that failed in a whole cluster |
|---|---|
| The client names each term | 2 of 51, in seed 22837 |
| "Save and load while partitions move": a node notes its own term at the hold | 1 of 35, in seed 7639 |
| "Let the nodes say which partitions they have cut", which is kept | 9 of 34, in seed 27827, while clang-tidy shared the cores |

**No gain was measured, and the failure remains.** Side by side under a light load, with seed 14706, neither the first design nor the last failed, and their slowest calls took 2.0 and 6.0 s.
The last is kept since it accepts every attempt that the first did, and never repeats a lost cut.

The guess that the client's old map was the whole cause was wrong. What is left, probably, is that nodes adopt each map at different times, so that some partition has no head or two.
The next design to try holds the prefix in every partition on every node, and gathers cuts until each partition has one. It must rule out a head that was never held.

## After the last change to the code

Three runs of `--faults all` had nine cores each of an otherwise idle machine, at "Put the journal in folders, with an index of its conclusions".
**None passes.** None has wrong bytes, a lost kept object, a revived key, two takers or an inconsistent save. No rule was changed afterwards.

| Violations | Seed 788670 | 861068 | 982089, with racks | What the records show |
|---|--:|--:|--:|---|
| Operations, in millions | 1.79 | 1.72 | 2.16 | |
| A job under its limit had a plain object evicted | 84 | 129 | 17 | In the first run, the fullest node was 91% to 99% kept at the times that were sampled. That fits the promise's exception for a node with no other victim, which the rule lacks. The record cannot prove it, and the other runs were not traced |
| The last listing has a key that then misses | | | 2 | Both were plain, and one copy had evicted each. The map changed 23 times in the next 15 s, so the cluster was not at rest. That fits a move, which copies only what the head has |
| A stream of weights ended with "stream it again" | 2 | 2 | 1 | Each met a node's fault. Not traced |
| A get with a timeout of 1.5 s failed, with no node down | | 1 | 2 | Not traced |
| A put took 1.73 s when the editor was killed | | 1 | | Not traced |
| `get(wait=)` woke late | | | 1 | Not traced |

In two runs the checker also missed one of its 82 doctored records, `overruns_timeout`.
