# Writes of readmitted members were lost uncounted

**Found by** a model that read the code.

**How it showed.** Three of five members were paused as the edit that admitted the other two left. The two took a write, and crashed as etcd lost its data. The three put their older map back, and counted no loss.

**Cause.** Members that are down were done without if all that are up had voted. But a voter's own edit may have brought them up, unknown to it.

**Fix.** An editor saves in its segment whom an edit admits, before it sends that. Its vote names them, and they are then awaited as candidates are.

**Tests.** `etcd/writes_of_readmitted_members_are_lost_uncounted`.

**Cost.** One more save of the map for each edit that admits a node.

**Wrong guess:** that only 0.6 s of writes were at risk. The two can take over the editor's seat, and go on for five minutes.
