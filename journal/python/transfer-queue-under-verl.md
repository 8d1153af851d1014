# TransferQueue under verl's calls

**Problem.** The backend was tuned for whole batches, but verl's agents put one sample in each call, hundreds at once. A trial with verl 0.10 itself took 2.3 s for 512 samples,
against 1.7 s on the built-in backend. Its clears took three times as long, and its saves four. The aim was twice the built-in speed in puts and gets, and no slower in the rest. **That is not met.**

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

## Why not `put_under` yet

The calls to nodes are about 6% of a put's samples in a profile of the GIL's holder, so placing alone would gain nothing on one host. I expect it to pay on many, where the bytes would stay on the agent's own.
It also breaks three things that rest on a key being known before its put: the ledger's removal of a dead writer's rows, the room that an overwrite claims by key, and a load into a new namespace.

Clears, saves and most of a put cost so much because each field of each sample is an object. The plan that follows from this:

1. Store **one object for each sample and put**, with a table of its fields at its start. verl's step then has 1,024 objects and not 8,192. A get of some fields reads their ranges.
2. The ledger records the object's key and the field's range, and frees the object with its last field. An overwrite of one field then holds the others' room, so a put that replaces rows should keep an object for each field, and its present claims.
3. Put fresh objects with `put_many_under(NAMESPACE/PUT/)`. A dead writer's rows then go by that prefix, and the ledger learns the keys at the commit.
4. A copy lists each object's name, and a load puts it under that name in the new namespace. A record that names only a put is a row of today, so old checkpoints need no migration.

The Rust controller was not looked at.
