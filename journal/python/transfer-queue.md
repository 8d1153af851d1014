# A backend for TransferQueue

TransferQueue keeps a table of samples by fields. Its controller tracks which cells are ready, and a
backend stores them. The aim was twice the speed of the built-in SimpleStorage. The figures are
[at the end](#speed): the aim is met by shared memory for three of four batch shapes, and over TCP
for one.

## Which base class

TransferQueue offers `KVStorageManager` for stores like this one. From its source, it makes a tensor
for every row on the way in, joins the rows with a second copy on the way out, and clears only the
fields named in the metadata. The backend derives from `StorageManager` instead. Rows are slices of
the column's own memory, and come back into the values of one jagged tensor. The key-value base was
not timed.

Consumers pick any samples in any order, so each cell is one object. One object for each column of a
put would be quicker to write, but could not be freed until its last sample was cleared.

## Each row describes itself

The controller knows each row's shape, but reports `(1,)` for both scalars and rows of length one,
and its answer can be stale after an overwrite. So a row starts with a 128-byte header. That stops a
column from being read end to end in one piece. Three ways to read, in milliseconds for a batch
(medians of nine, taking turns, without Ray, at a load average near 60):

| Batch | Transport | Header and data as two ranges (`02aee12`) | Whole rows, then joined | **First chunk aside, the rest in place** (`14a23ff`) |
|---|---|---|---|---|
| 1,024 rollouts | shared memory | 79 | 76 | 83 |
| 1,024 rollouts | TCP | 209 | 138 | 157 |
| 4,096 rows of 4 KiB | shared memory | 33 | 26 | 35 |
| 4,096 rows of 4 KiB | TCP | 67 | 37 | 54 |
| 512 rows of 1 MiB | shared memory | 85 | 480 | 91 |
| 512 rows of 1 MiB | TCP | 388 | 712 | 421 |

I expected two ranges to win, since nothing is copied twice. But a checksum covers 64 KiB, so
reading a header fetches the whole chunk, and a small row crosses the network twice. Joining whole
rows (`get_many`, then one copy of each; a scratch script, not committed) is best for small rows and
five times worse for large ones. The third way is never best and never far off, so it stays.
Putting both ranges of every column in one call gained nothing.

## What a row is

`TensorDict` wraps an array of strings or objects whole, as one value that stands for every sample.
The backend took that literally, and stored the whole column for each sample. The built-in backend
unwraps it and indexes it. My test had compared with the built-in backend's last step only, on
columns that I had thought of. It now puts generated columns through both backends and compares types
and bits. It also showed that the built-in backend cannot give back a column of TensorDicts, and fails
on a strided tensor of one element. Those come back right here.

## Groups

Milliseconds to put, read and clear a batch on 12 nodes by TCP, without Ray (medians of 21, taking
turns, at a load average near 23). Python's work on each cell is most of the time.

| Batch | No groups | 1 sample | **8 samples** | 64 samples |
|---|--:|--:|--:|--:|
| 32 rollouts | 7.0 | 6.2 | 5.8 | 7.0 |
| 256 rollouts | 30.7 | 28.7 | 26.1 | 25.4 |
| 16 samples of 4 MiB | 55.7 | 57.3 | 49.5 | 62.1 |

Larger groups send a small batch to one node. A reader knows only a sample's index, so the size
cannot follow that of the samples. All fields are now read in two calls, not two for each field.

## Checkpoints

Keys include the controller's random id, so a restarted job looked in the wrong place. With
`include_storage=False`, TransferQueue does not call the backend at all.

| Option | Trouble |
|---|---|
| A fixed prefix | Jobs on one cluster overwrite each other |
| The job's id in each cell's `custom_backend_meta` | An entry for each cell in every message of the controller, and `tq.close()` still removes what the checkpoint needs |
| Ask the controller, which restores its old id | A round trip in each call, and the same trouble with `tq.close()` |
| **Wrap the client's two calls for the controller's checkpoint** | It patches TransferQueue, whose version is pinned to 0.1 |

Only the last was built. It also sees the save, so it records each cell's version. Without that, an
index that was cleared and reused after the checkpoint would give another sample's data. Workers learn
of a load from one small get in each call.

TransferQueue's end-to-end tests of checkpoints, keys and life cycles now run in CI on this backend. Three cannot pass,
and are marked so.

| Test | What it needs |
|---|---|
| `test_tensor_fields` | The file `simple_storage/storage_unit_info.json` |
| `test_load_raises_on_storage_unit_count_mismatch` | The same file, which it edits to list one more storage unit |
| `test_storage_saved_is_true` | `include_storage=False` to be overridden, which TransferQueue does only for its own class |

Empty files of those names would pass two and mean nothing. The real format holds a pickle of each storage unit, and loads only
into as many units, which a cluster does not have. Passing the third would take away the checkpoint without storage.

## What is left

- For 32 rollouts, a profile gave the backend about 9 ms of a 49 ms step (busy machine). The rest
  is TransferQueue's: round trips to its controller, and taking every nested column apart to learn
  its shapes after each put. Even a backend that took no time would fall short of 2x there.
- Dense puts lose to SimpleStorage, which sends a column in one message where this stores 1,024
  objects.
- The published figures were taken when each lease was released in a message of its own, a system
  call for each row over TCP. A batch's releases now leave together; that has not been timed.

## Traps

- `kv_clear` passes only the fields that all of its samples share, so other fields would stay for
  ever as kept objects. The backend records every field name of the job in numbered keys, taken with
  `if_absent`, and clears them all.
- Backends are registered in each process, and workers call only `tq.init()`. The configuration
  reaches them by pickle, so it carries one object of this module's, whose unpickling imports it.
- Sample numbers start at 0 in every job, so keys include the controller's id.
- Ray starts its dashboard process even with the dashboard and usage statistics off, and that process
  queries cloud metadata addresses. `bench/python/offline.py` keeps it from starting, and runs Ray in
  a network namespace with only loopback. Ray also writes a token to the home folder unless
  `RAY_AUTH_MODE=disabled` is set before it is imported.

## Speed

`python bench/python/queue_backends.py`: milliseconds to put, find, get and clear one batch through
TransferQueue's own client and controller, over 15 steps, at `104c8d7` on 16 cores. The built-in backend has its default two
storage units.

| Batch | Built-in | Leasehold, shared memory | Leasehold, TCP |
|---|---|---|---|
| 32 rollouts of up to 2,048 tokens | 49 | 35 (1.4x) | 36 (1.4x) |
| 1,024 rollouts of up to 8,192 tokens | 699 | 266 (2.6x) | 325 (2.2x) |
| 1,024 samples, 4 dense fields of 4 KiB | 217 | 101 (2.1x) | 145 (1.5x) |
| 128 samples, 4 dense fields of 1 MiB | 792 | 242 (3.3x) | 475 (1.7x) |

The gain on dense 4 KiB fields is all in the get: the put takes 42 ms against the built-in 32.

## A checkpoint without storage, after a clear

Such a checkpoint loads though a sample has been cleared since, and a read of that sample raises. These options were judged by reading, and none was built.

| Option | Why not |
|---|---|
| Refuse the load, or raise after it | A job clears consumed samples after each checkpoint, so it could hardly ever resume. The manual allows that today |
| Keep cleared rows until the next checkpoint | A clear would free no room, so a job that waits for room would never reach that checkpoint |
| Drop those samples from the controller's state | A read's error would become a silent loss |
