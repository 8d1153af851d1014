# Regrouping evicted up to a fifth of a full node

**Found by** a model tester of upgrades.

**How it showed.** Eight full nodes with 128 large objects each were upgraded, with no client. Single nodes evicted up to 20% as their sets regrouped, where the documents allowed 1/32.

**Cause.** The bound counted partitions. They differ in size, so each exchange moved a node's use at random, and dozens of rounds added up.

**Fix.** A node counts the bytes of the copies that it takes while it is full, less what clients put (`replication/fill_debt.h`). While any are left, it has no part in regrouping. So an idle cluster evicts for one round,
which is now 1/64 of a share, and a busy one only what its puts were about to evict.

**Not built.** Exchanges of equal bytes would need every partition's size in etcd. To regroup only nodes with free memory would leave a full cache with no sets for good.

**Cost.** A full cluster with no puts does not finish regrouping. A node that is over half full takes twice as many rounds.

**Tests.** `ReplicaSets.RegroupingWaitsWhileMembersEvictForTheirCopies`, and `OneNode.AFullNodeEvictsForItsCopiesUntilClientsHavePutAsMuch`.
The tester's upgrade was not run again. When a small sixth node made five such nodes regroup, they evicted 16, 18 and 21 objects in all before, and 3, 5 and 11 after. That varies too much for a case.
