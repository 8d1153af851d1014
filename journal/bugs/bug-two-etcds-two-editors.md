# One rebuilt member of etcd gave two editors

- **Found by** a model's review, and shown by a model tester of clocks and of that review's suspicions.
- **Showed** as 200 of 300 overwritten values being served for good, after the editor had turned to a URL that led to an empty etcd and copied its map there.
- **Cause:** any URL that answered was believed, and the other members vouched though their own etcd was sound.
- **Fix:** see [the emptied etcd](bug-emptied-etcd-strands-objects.md). A node that finds no map reads every URL first. A map is put back only in an etcd where the members themselves have registered and promised.
  A new node looks at every URL too, before it starts a cluster.
- **Tests:** `AgentTest.ANodeThatTurnsToAnEmptyEtcdFindsTheOneThatHasItsMap`, `ControllerTest.AMemberThatRunsAndDoesNotVoteIsWaitedFor`.
- **Cost:** a URL that is silent delays the first map by 0.5 s.
- **Wrong guess:** that etcd's `cluster_id` could be pinned. It follows from the configuration, so a rebuilt etcd may have either. It only serves to gather the nodes in one place.
