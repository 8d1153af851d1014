# Waiting batches held each other up for their whole wait

**Found by** a model tester.

**How it showed.** Two calls of `get_many(keys, wait=20)` for the same stored `reads=1` objects each took some, and neither returned for 20 s.

**Cause.** During its `wait`, a batch took a held key for a missing one, and gave nothing back.

**Fix.** It tells the two apart. Once no key is missing, it takes turns as a batch with no `wait` does. When a key goes, it watches again.

**Cost.** A waiting batch keeps a set of its keys' indices. It may read an object again that it has given back.

**Test.** `reads/waiting_batches_deadlock_for_their_whole_wait`.
