# Reads from a node that died or restarted were never reported, so consumed objects came again

**Found by** a model tester of the core, in three ways.

| Trigger | Delivered again | Cause |
|---|---|---|
| The node restarts; the consumer releases and closes | Its whole share | The new process confirmed the releases and dropped them. The client's map still listed the old one, so nothing seemed lost |
| The node dies; the consumer releases over 8 s | Half | The log of reads forgot each after 4 s, confirmed or not, and a release never fetches the map |
| The node dies before a batch of 15,000 is released | All but 8,192 | The log's size |

**Fix.** A read stays in the log until the process that granted it has confirmed the release, and has answered 4 s later (0.25 s, past 8,192 reads). A node counts as lost for this
purpose when its process differs from the granter, or it has failed with releases unconfirmed; the map need not show it. Reports are named, so one too many does no harm.

By reading, three more ways had the same effect. A report that no copy took within a minute was dropped, as was one under way at `close`; both now go back into the log. A report
asked only the first copy of a stale map; the copies now take turns, and a closing client follows the map.

**What remains.** A client that closes while no copy of the object can be reached loses its read, as one that crashes does.

**Tests.** `reads/release_after_a_restart_then_close_never_counts`, `reads/slow_releases_to_a_dead_node_never_count` and `reads/large_batch_from_a_dead_node_never_counts`.

**Cost.** A client that closes with such reads untold tries for 2 s, not 0.5 s. The log may hold a million reads for a node that confirms none.
