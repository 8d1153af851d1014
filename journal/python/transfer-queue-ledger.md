# TransferQueue's controller commits each put

**Problem.** Rows were keyed by index and field, and overwritten in place, while the controller gives one index to sample after sample.
A [put that spanned a load](../bugs/bug-tq-put-across-a-load.md) replaced a restored sample after 33 of 150 loads. A row that landed after its put had raised replaced a later one.
A save could hold half of an overwrite. An old `BatchMeta` read, overwrote or cleared whichever sample had its index by then. Over a dozen earlier fixes each patched one such order of events.

**What TransferQueue 0.1.11's source shows.**

| Fact | So |
|---|---|
| The controller serves one request at a time | It can make a put, a clear, a save or a load one step |
| It takes any notice of a put, any tag and any clear, for any index | A check in the client leaves a gap before the request arrives |
| `notify_data_update` swallows a timeout, and ignores `success` | It cannot serve as a commit |
| Its reply does not say which record was replaced | Of two puts that cross, neither would know which rows to free |
| Every way to cut or join a `BatchMeta` keeps backend entries that start with `_` | One stamp for each sample survives them. I had expected to wrap each method |
| A clear drops a sample's backend record, and a checkpoint saves it | The sample's id and rows can live there |

| Option | Verdict |
|---|---|
| The client stamps a `BatchMeta` with the generation from before its request, and checks it before it writes | The plan of a model's study of the known losses. Not built: a notice that is sent just before a load and served after it still spoils the record, and it does nothing for an index that is reused without a load |
| Rows keyed by put, read by the ids in the `BatchMeta` | [Dropped before](../bugs/bug-tq-torn-sample.md): old metadata names rows that have gone, and nobody knows what to free |
| **Rows keyed by put, and a ledger inside the controller** | Chosen. It answers both objections, and checks each stamp in the step that acts on it |

The ledger is attached to the actor through Ray's `__ray_call__`, and wraps two of its methods, one of them private. The package's version is pinned to 0.1.
It replaces the stamps in rows, the waits for torn samples, the rewriting of lost rows, the announcements of puts, the numbering of fields, the lists of trusted rows,
the keys for each generation and the "loading" state. What judged old rows now runs once, when an earlier release's checkpoint is loaded.

**Cost.** An overwrite needs room, and slots, for both versions of a sample. A read asks the controller. Milliseconds for put, get and the whole step by shared memory,
from `bench/python/queue_backends.py --runs 2` on four cores of a busy machine, once each:

| Batch | 0.3.0 | Ledger | Built-in backend's step, in the two runs |
|---|---|---|---|
| 32 rollouts | 26, 8, 44 | 25, 11, 45 | 51, 51 |
| 1,024 rollouts | 232, 411, 686 | 191, 211, 626 | 774, 785 |
| 1,024 samples of 4 × 4 KiB | 73, 46, 170 | 70, 53, 191 | 185, 243 |
| 128 samples of 4 × 1 MiB | 86, 115, 229 | 104, 124, 235 | 1,128, 1,062 |

A small get takes 3 ms more, and a clear makes one call of the controller in place of two. The other differences are within this machine's noise.

**Two regressions**, which a model that had not written the ledger found. Each figure is one run.

| | 0.3.0 | First ledger | Now | Fix |
|---|---|---|---|---|
| `get_data` while other threads wait in `get_meta`, which sleeps 5 s in the controller | 14 ms | 4.7 s | 22 ms | Look-ups and the start of a put have their own socket and thread |
| Overwriting a batch of 50 MiB on a node of 64 MiB | 61 ms | `Full` | 86 ms | With no room, it halves the number of samples that it commits at once |

So such an overwrite is whole only for each sample, as in 0.3.0. Waiting for room first would have cost a minute each time.
With no free slot at all, even the overwrite of one field is still `Full`, which it was not in 0.3.0.

**Left.** A row that lands after its writer has given up *and* its sample has been cleared is never read, but stays until the job ends or its `ttl` does.
A `BatchMeta` that is built by hand has no stamp, and means whichever samples have those indexes.

**A trial that misled.** Three workers put, read and cleared 24 keys while the job saved and loaded without a break. The first run counted 435 wrong rows. My script was at fault: TransferQueue's
`kv_batch_get` leaves out keys that it lacks, with any backend, so rows shift. With short batches skipped, 108 loads gave 349 right rows, no wrong row or tag, and no row left behind.
