# A dead loader's or remover's late writes took a later load's keys

**Found by** a model, from the code. It showed the first two on real nodes. The rest come from then reading every write that a load or a removal makes, and from the simulator.

| How it showed, or could | Cause | Fix | Test |
|---|---|---|---|
| A dead loader's late removes took 50 of 50 items from the next load | It freed the names of items with ordinary ids, which no lock fences | It removes through its lock | `save/stale_loader_removes_the_next_loads_items` |
| A save replaced the good one by 15 of 16 keys | The load removed `~loading` before it had said that it was without it | Its [marker](../cluster/markers.md) comes first | `save/load_killed_as_its_mark_goes_is_saved` |
| A dead remover's late removes took a rollback's keys | It went on after 250 ms without its lock, so the node had nothing to end | It sends removes only to chains that have the lock | `save/dead_removers_late_removes_take_a_rollbacks_keys` |
| The same, when it was removing a part of the prefix, as a queue's `clear()` does | A load ended only the removals of all of its prefix | It ends those of parts too | The same |
| A removal ended a load and took its `~loading`, but the load went on storing at a node that had not yet heard. A save accepted 9 of 24 keys | That node had no key at the survey, so nothing waited for it | A removal that changes anything has every chain take its lock, and then surveys again | The simulator's `--saves`, in 2 of its first 100 seeds |
| A rollback succeeded with 18 of 24 keys | Its own remove had timed out, was repeated under a new id, and landed after the key had been stored | A lock's write that ends in doubt is fenced off before the next write of its key | `--saves`, in 1 of 3,000 further seeds |
| An overtaken loader removed 4 of a later load's keys | The node had come up after its lock was taken, and had never heard of it | Where a node recalls a load, a write waits until the node has its lock | `--saves`, in another of those, and `prefix_locks_test.cc` |
| An overtaken loader could get a write in, if that and a renewal were held up together on the way to a node that had just come up | The node took the late renewal for a new lock, since it cannot order two loads | It names the last load that it recalls. The loader has half of the nodes renew its lock, and only then repeats that name | `prefix_locks_test.cc`. It was never seen in a run |
| A load that a removal had ended stored one key afterwards, and a save took that for the whole | The node had come up during the load, and recalled no other, so it did not wait for the lock. The two fixes above were too narrow | Every write of a lock waits until the node has it, and every node to which a renewal is new asks for that second round | `--saves`, in 1 of about 1,000 seeds |
| A removal succeeded, and left 6 of a load's 24 keys | It was stuck while the nodes restarted, a load came, and it did not survey again. Why the nodes had lost its lock was not traced | It surveys until no node has newly reported a load | `--saves`, in 1 of 3,700 seeds |
| A dead loader's late `EvictCopies` could evict a later load's only copy | It named no lock | It does | None |
| A failed loader's late `~loading` could stop the saves after a later load | It was put with an ordinary id | It is not sent once the lock may have lapsed | None |
| A removal that had written only some range tombstones, or removed only its client's abandoned keys, left no record | Only the removes of listed keys were announced | The marker comes before each | None |

**Left as they are.** A late range tombstone covers only values of earlier terms. A late confirmation names versions, which never repeat.

**Cost.** Each write of a load or a removal takes the mutex of the node's locks. A filter had spared most of them, but it was never cleared, and every ended lock is now fenced.
