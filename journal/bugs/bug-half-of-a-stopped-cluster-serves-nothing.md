# Half of a stopped cluster served nothing

**Found by** a model that read the code.

**How it showed.** After `leasehold stop`, two nodes of four did not serve the keys of which they had both copies.

**Cause.** More than half had to be back, in case etcd was from a backup and the rest had made fresh copies since.

**Fix.** Half will do after 5 s, if the map shows that the rest were ordered to stop. Any later history began with a cold start, and so needed more than half for fresh copies.

**Tests.** `operator/half_of_a_stopped_cluster_serves_nothing`.

**Wrong guess:** opening at once. The first two of four then revived chains before a wrong secret could be outvoted.

**What no fix can open.** Early starters that go down again hold up nothing if more than half then start: that was run with one to three of seven. If they were half or more, the map no longer shows a stop for them.
A backup from that time is the same whether or not they went on to make fresh copies. `operator/minority_of_a_stopped_cluster_serves_nothing` is expected to fail.

The two nodes that start last have the same segments, and read the same bytes in etcd, in both of these histories:

| | The other three | etcd | Serving at once |
|---|---|---|---|
| 1 | Started, and stopped again | Is intact | Would be right |
| 2 | Started, stopped, started again, overwrote the pair's keys on fresh copies, and are down | Is from a backup of the same moment as 1 | Gives overwritten values, against P6 |

Only one of the three can tell them which it was, so they wait for one. With the wait taken out, `Reopening.AfterAStopOfAllItTakesMoreThanHalfOfTheMembers` fails. The one way round is to give up what P6 promises for a restored etcd.
