# A remove that only a later copy found

[A recorded run](../testing/recorded-runs-on-the-new-path.md) had a `remove` say that there was no object, while one copy had it.

Copies evict apart, and a remove has found its key if any copy has. The write log holds only removes that found their key, so a retry that finds its id can say so.
But the head decided that alone: if it lacked the key, it dropped the id, and no copy logged it. So any second sending found nothing:

| What is sent again | To |
|---|---|
| The client's request | The same head, after the first attempt or behind it |
| The client's request | A head that never heard the tail's answer, or the tail after a failover |
| The head's message, after a broken link or a new map | The tail |

`src/cluster/removes_test.cc` scripts each. Five of its seven tests failed. The other two check that a remove of nothing still says so. Which of these the recorded run met is not known.

| Option | Verdict |
|---|---|
| Log every remove, with its answer | The head does not know the answer when it logs. Removes of absent keys would also push other writes out of the ring |
| Answer `Unavailable` to a retry that finds nothing | Removes of absent keys would fail at each failover |
| Send the id down with a flag that no copy has found the key yet | Chosen |

The first copy that finds the key clears the flag. It and those after it log the id at once, and those before it when its answer comes back.
A copy searches its log only for a message that is resent or retried, so a first attempt costs two more bytes.

If the only copy that had the object leaves the chain before it answers, the remove says that there was none. A get would then miss too: a plain object that one copy has evicted lasts only as long as the other is in reach.
