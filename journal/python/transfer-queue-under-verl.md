# TransferQueue under verl's calls

**Problem.** The backend was tuned for whole batches, but verl's agents put one sample in each call, hundreds at once. A trial with verl 0.10 itself took 2.3 s for 512 samples,
against 1.7 s on the built-in backend. Its clears took three times as long, and its saves four. The aim was twice the built-in speed in puts and gets, and no slower in the rest. **It is met for verl's puts, saves and loads. Gets and batch puts are 1.1 to 2.2 times as fast, and clears take twice as long.**
The first attempt comes first here, and [the present design](#placed-rows) after it.

`bench/python/verl_calls.py` makes those calls without verl: 512 samples of 15 fields, on three nodes. Unlike the trial, it has one agent, which is also the trainer.
Milliseconds, as the median of three steps in each of three runs that took turns, on four cores of a machine at a load of about 45. Rows are packed both before and after.

| | Built in | Before | After |
|---|---|---|---|
| Put each | 3,056; 2,428; 2,377 | 2,805; 3,599; 2,695 | 1,983; 2,240; 2,417 |
| Get a field | 51; 36; 52 | 37; 46; 33 | 26; 34; 37 |
| Add a field | 86; 67; 85 | 52; 69; 52 | 42; 56; 52 |
| Get all | 288; 242; 283 | 220; 341; 174 | 141; 210; 180 |
| Save | 359; 253; 293 | 702; 691; 771 | 355; 533; 373 |
| Load | 410; 307; 355 | 567; 733; 610 | 234; 325; 279 |
| Clear | 77; 31; 29 | 73; 90; 93 | 77; 95; 93 |

Only puts, saves and loads changed. The other rows show the noise.

## Puts wait for the caller's Python

The caller's CPU time equals the wall time on both backends. Each put used three threads in turn: for its schema, to split its rows, and to write. PyTorch gives the GIL up at each operation,
and so does each file that TransferQueue reads. Variants took turns in one process:

| Variant | The caller's CPU for 512 puts, s |
|---|---|
| Before | 3.54, 3.45, 3.16 |
| **Schema and rows on the loop** | 2.39, 2.39, 2.34 |
| That, with 32 threads for the writes and not 1,024 | 2.32, 2.78, 2.28 |
| That, with the writes awaited through `AsyncClient` | 1.94, 2.30, 1.91 |
| That, with the writes blocking the loop, as a bound | 2.07, 2.50, 1.63 |
| A backend that does nothing | 1.06, 0.93, 0.83 |

The second is kept, for up to 16 samples and a million elements on the CPU, with no parser. Other puts use one thread for both steps. The fourth is worth another tenth. It was not built,
since the tests of crossing puts hold a write by blocking its thread, and need another hook first.

The last row is the roofline, at about 0.4 of the built-in backend's time. Half of it is TransferQueue counting the machine's cores in `/sys` at each call. To be twice as fast, the backend would have about
0.6 ms for a sample, and it uses 2.8.

## Saves paid for each row

A copy was a ZIP file with a member for each of 8,192 rows. A member now holds 64 MiB of rows, and one more lists them. That is the whole gain in saves and loads. Older copies still load.
A profile charges much of the rest to making `Cell` tuples, which I take for full garbage collections that they set off.

## Placed rows

Each field of each sample is still one object, but `put_many_under` names it, under `NAMESPACE/@PUT/`, and the commit gives the ledger its place. Three things had rested on a key being known before its put:

| | Now |
|---|---|
| A dead writer's rows | The ledger keeps no list of them. The put's prefix was removed once all of its samples were cleared, and [now at the first clear](../testing/transfer-queue-on-placed-rows.md) |
| The room that an overwrite in parts claims by key | It names each new row with the tag of the row that it replaces, so both are on one chain. If that chain is full to the brim, it places a copy of the sample and takes the copy's tags |
| A load into a new namespace | It places the rows anew. A copy knows a row by its index, put and field, so the file's format is unchanged. A record that names only a put is an earlier release's row |

My first load put rows under hashed keys. But placed puts can fill every node, and hashed ones then might not fit the same cluster. My first overwrite only stayed on the old chain, and `tq_placed_samples_fill_four_nodes` was `Full` at times.
That also showed [an old bug](../bugs/bug-tq-overwrite-loses-its-turn.md).

Milliseconds, as the median of three steps, in runs that took turns on four cores of a machine at a load of 35 to 55. Three nodes on one host, at -O3. The built-in backend now runs in a process that has not imported ours.

| | Built in | Before | After | Built in over after, by run | The controller's CPU, after |
|---|---|---|---|---|---|
| Put each, all at once | 2,819; 1,980; 1,922 | 3,174; 2,315 | 978; 779; 964 | 2.9, 2.5, 2.0 | 834; 588; 494 |
| Put each, in turn | 5,948; 5,129; 4,564 | 5,145; 4,260 | 3,732; 2,968; 2,074 | 1.6, 1.7, 2.2 | 1,379; 1,098; 670 |
| Get a field | 42; 32; 38 | 48; 30 | 29; 27; 35 | 1.4, 1.2, 1.1 | 15; 12; 11 |
| Add a field | 85; 67; 68 | 76; 46 | 38; 38; 45 | 2.2, 1.8, 1.5 | 20; 20; 13 |
| Get all | 276; 226; 190 | 193; 145 | 157; 137; 116 | 1.8, 1.6, 1.6 | 18; 15; 11 |
| Save | 263; 193; 213 | 448; 608 | 184; 162; 201 | 1.4, 1.2, 1.1 | 39; 34; 33 |
| Load | 265; 229; 231 | 340; 174 | 201; 186; 225 | 1.3, 1.2, 1.0 | 32; 30; 27 |
| Clear | 35; 29; 26 | 94; 68 | 72; 60; 314 | 0.5, 0.5, 0.1 | 22; 16; 16 |

The clear of 314 ms used 259 of the caller's CPU. I take it for a full garbage collection, which lands in a different call from run to run. Two earlier runs gave 1.9 and 3.4 for the first row.

**Placing itself gains nothing on one host,** and nothing was run on several. The gains are in the caller's Python. Each of these was undone alone, five times in turn in one process, beside a build:

| 512 puts at once | Wall, median and range | The caller's CPU | The controller's |
|---|---|---|---|
| All changes | 1,182 (997 to 1,699) | 912 | 490 |
| TransferQueue counts the cores in each call | 1,870 (1,564 to 1,927) | 1,715 | 568 |
| It describes the fields a second time | 1,344 (1,155 to 1,975) | 1,099 | 609 |
| A message for each call of the ledger | 1,128 (1,057 to 1,359) | 1,052 | 506 |
| A backend that does nothing | 408 (370 to 927) | 219 | 194 |

- **The largest gain is a patch of TransferQueue's client,** in `_shortcuts.py`, and the built-in backend can have it too. With it that took 1,540 and 2,039 ms in two runs, in which ours was 1.7 and 2.1 times as fast.
- Shared messages save an eighth of the caller's CPU, and showed no gain in wall time. They leave the controller about one request for a put in a burst, where the built-in backend makes three.
- Not timed alone: awaiting the write with no thread, copying small rows rather than pinning them, and plain tuples and arrays in place of named tuples and memoryviews. Those had set off full garbage collections of about 100 ms.
  A save also no longer lists the namespace twice, which took 75 ms each at -O1.

**What is not ours.** In a burst the controller is busy for 50% to 85% of the time, and its one thread is the next limit. In a profile about 40% of that was the ledger and its messages, and a quarter of those is TransferQueue's own recording of a put.
Of a get of one field, 10.6 ms of 17.1 are outside the backend. Of "Get all", 7 of 114 do, and 26 more are decoding values and making `NonTensorStack`s. Joining and unpacking the rows takes 19, partly in C++ already, so I wrote no more C++.

**Clears** take 9 ms for TransferQueue's look-up, 8 for the ledger, and 14 to remove 8,192 objects from two copies. One object for each sample and put would end the last, and most of a get's 24 ms of leases and reads.
I did not build it: an overwrite of one field would then free nothing, so a job that can overwrite its samples on full nodes today would be `Full`. Moving the other fields out would need a conditional commit, and would take them from a checkpoint without storage.

**Wide calls** go to the nodes 16,384 rows at a time, but for a get's leases. With rows of 1 KiB by TCP, once each, in seconds and the caller's peak MiB above its start:

| Objects | Put | Overwrite | Save | Load | Get, with its result | Clear |
|---|---|---|---|---|---|---|
| 37,500 | 0.5, 9 | 0.4, 11 | 0.5, 25 | 0.7, 49 | 0.2, 19 | 0.1, 0 |
| 150,000 | 1.7, 74 | 2.3, 76 | 1.6, 38 | 3.0, 107 | 1.5, 280 | 0.9, 3 |
| 300,000 | 3.8, 133 | 4.6, 199 | 3.5, 18 | 5.9, 164 | 3.1, 445 | 1.5, 25 |

Memory still grows by about 0.5 KB for each row, for its key and its views.

**One copy.** `copies: 1` is passed to placed rows, and not to records. Only a key that the system has made can have one copy, so no room can be promised to such a key, and an overwrite never goes in parts.

## The Rust controller cannot be used

This is from reading its source at `abff2c6`, and nothing was built. It came with 0.2.0.

| The ledger needs | The Rust controller |
|---|---|
| Its own requests, served in turn with the others | Serves a fixed list on a native thread, and refuses the rest. Its only hook is the sampler |
| A commit that checks that the sample and the generation are still the same | Takes any notice for an index. It stores a backend's value for each field, but has no condition |
| To learn which rows a put replaced | Does not say |
| Fields and tags in one step | Takes them in two requests |

A ledger beside it could not act in one step with the reuse of an index, which [is what it is for](transfer-queue-ledger.md). A proxy in front of it could, but would be one Python thread again.
The way forward is a change in TransferQueue: an id for each sample and load in a `BatchMeta`, and a notice that is conditional on it, carries tags, and returns the values that it replaced.
