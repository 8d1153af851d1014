# A rebooted machine started a rival cluster, and one put kept the real one out

- **Found by** a model tester of the fix for [the emptied etcd](bug-emptied-etcd-strands-objects.md). Earlier releases have it too.
- **Showed** when every node was down, and `copies` nodes with no segments started first on an emptied etcd. A client followed them, kept keys missed, and its first put made the real members exit.
- **Cause:** those nodes cannot tell this from a first start. The client and the real members could, and did not try.
- **Fix:** both know a remnant by where it runs. A client does not follow a new cluster that has only machines of its old one, and half of them or fewer. The real members wait, and once most are back they erase its map
  (`control/remnant.h`). Its nodes stop serving, say so, and exit when the real map is back. If they had objects, a loss is counted, and their segments stay as they are.
- **Tests:** `NoEtcd.AClientFollowsANewClusterOnlyOnceMostOfTheOldMachinesAreInIt`, `ControllerTest.ARemnantThatHasStoredObjectsMakesWayOnceMostMembersAreBack`, and the cases
  `etcd/rebooted_machine_starts_a_rival_cluster` and `etcd/rival_cluster_with_objects_keeps_the_real_one_out`.
- **Cost:** a cluster that is meant to be rebuilt on half of its machines or fewer needs new clients. And it makes way if most of the old nodes are later started on segments that were not wiped.
- **Wrong guesses:** that a client should count the nodes that hold copies in its last map. A model tester stopped the nodes in turn, which leaves few
  (`etcd/running_client_follows_a_rival_after_a_stop_in_turn`). It counts the machines of all members but those that were drained and stopped. And that the rival's nodes should exit at once. The members that had their addresses would then be absent, and be waited for.

## What no fix can mend

Before any real member is back, the empty nodes, the empty etcd and a client that has just started are exactly as at a cluster's first start, where puts must succeed and other keys must miss.
So kept keys miss for such a client, and what it puts is lost to the cluster when the rest return. Only a command that starts a cluster would remove the doubt, and no released deployment runs one.
`etcd/new_client_of_a_rival_cluster_misses_kept_keys` shows this, and is expected to fail.
