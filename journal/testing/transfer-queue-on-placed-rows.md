# TransferQueue on placed rows, tried by another model

A model that had not written [the change](../python/transfer-queue-under-verl.md#placed-rows) tried it, on four cores of a machine at a load of 85 to 190.

| Trial | Result |
|---|---|
| Three workers on four near-full nodes, each with its own host name. They put, overwrite, get and clear, while a second thread clears samples of their puts. A job saves, nodes are killed and paused, and a worker is killed. Every read and tag is checked, and a checkpoint is loaded at the end. Runs of about a minute, with two copies and with one | No wrong read, and no row left. The second and third findings below |
| Both kinds of checkpoint, saved by 3f245ef8's backend files over today's native module | They load, and can be saved again and overwritten. No fixture has that release's checkpoints |
| verl 0.10's own `ReplayBuffer` and `tqbridge`, for three steps with saves and loads | Right. No model was trained |
| The 59 bug cases | 57 pass, and two are open as before |

Nothing ran on several machines, or on TransferQueue 0.1.12 or 0.2.

## Findings

**A dead writer's rows stayed until all samples of its put were cleared.** That was weaker than the release: one sample that lived long kept the room of the whole batch. A placed key does not name its sample, and the ledger cannot tell a dead writer from a slow one.
So the first clear now removes all rows of an unfinished put. If the writer is alive, its commit is refused, and it stores the rows again with a call for each sample, under `@PUT/INDEX/`. Later clears then take only their own, so no put is repeated twice.
A timer would have freed the room late. Storing by sample from the start would cost every batch put a call for each sample.

**An overwrite in parts that met a clear raised `StorageKeyNotFoundError` with its first parts in place.** Each part asked for all of its samples again. It now skips those that have gone, as a whole put does.

**With one copy and a node down, a put that lacked room raised `Unavailable`** because it could not remove what others had left. It now goes on to the other nodes.

Each has a test in `transfer_queue_cases.py`.

## Clears

`kv_clear` had the controller describe every field of the samples, only to name them. It now makes one call, and builds keys in half the time. Milliseconds for 512 samples from `verl_calls.py`, in runs that took turns:

| | Wall | The caller's CPU | The controller's |
|---|---|---|---|
| Built in | 32; 33; 35 | 10; 9; 7 | 12; 12; 10 |
| Before | 86; 80; 102 | 26; 31; 22 | 18; 16; 16 |
| After | 57; 41; 70 | 22; 15; 19 | 9; 6; 8 |

In a profile the look-up had taken 12 ms, and the keys 4.4, which is now 1.9. **Clears are still slower than the built-in backend's.** Most of the rest is the nodes' 35 to 40 ms of CPU for removing 7,680 objects from two copies, and no function of ours has over 5% of that.
Removing them in the background would hide it, but a clear would then return before its room is free.
