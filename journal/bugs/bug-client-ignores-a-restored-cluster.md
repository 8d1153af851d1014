# A running client never followed a cluster whose etcd was restored

**Found by** a model tester.

**How it showed.** All its calls failed, while new clients worked.

**Cause.** The cluster had the same id and a lower epoch, so each of its maps was dropped.

**Fix.** A map that lists the node which sent it, and none of the processes that the client knew, is fetched whole and taken. If its epoch is no higher, one call fails to say so, as for a new cluster.

**Test.** `etcd/running_client_never_follows_a_restored_etcd`.

**Cost.** One whole map for each client after all nodes have restarted.
