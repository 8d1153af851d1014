# Reads and packing, tried by a model that did not write them

A model spent 40 minutes on `get_each`, second tries, detours, the janitor and `pack=`, on real nodes, from `1014fbfc` on. Part of that went on the fixes.
The load average was near 100 on 32 cores, so the times are rough. Nothing gave wrong bytes, and no `reads=k` object was lost or given too often.

## What broke

| What was tried | What happened | Fix |
|---|---|---|
| Four threads share a `get_each` iterator, beside a rival | In 2 runs of 150 a key was never given. Its read came too late, and another thread had seen the end meanwhile | A key counts as given only once its result has been |
| `async for` over 20,000 counted keys | The loop ran nothing else for 2.8 s, and could not cancel it | Each step yields first |
| `get_each` of 30,000 keys on a paused node, with a timeout of 1 s | 29 s: each 64 keys waited 60 ms in turn. Present keys waited so behind misses too | A task that was held up gives half of its keys to a new one. It takes 1.6 s |
| A checkpoint's ZIP file without `rows.json` | It passed for an empty copy of an earlier release. The load succeeded, and the job's samples went | Its members must agree with its list |
| False outlines | See below | |
| A mirrored get whose node is paused | 2.9 to 4.1 s, with a slow failover | See below |

## False outlines

One array could be copied into many bytearrays, as was known. So the model put each of some dozens of false parts in each place of a true outline of each codec.
Most codecs failed. An array of no bytes and millions of rows was iterated, and so was a `NonTensorData` with such a batch size. `str` of a dict gives its `repr`, which doubles the backslashes at each level.

The earlier fix had refused a few types that stand for much, and each new one would have needed another rule. Each codec now names the types that it takes, and no array is copied twice.
The same search then found three more: unpacking a dataclass's extra, an array of strings given other objects, and an enum's error, which prints the value.
Refusing any second use of an array was not possible, since jagged tensors share their offsets. `tensors-3f245ef.zip` has a value of each codec from that release's encoder, and checks that nothing true is refused.

## A mirrored get

Such a get waited at its node in three places: for a feeder, for bytes, and for a last ping that showed the lease's process to be alive. A get promises only the bytes, so it no longer makes that ping.
A request for a feeder is held for up to 1 s by a sound node, so its silence shows nothing. The get now pings while no piece ends, and moves the other pieces if a second copy grants a lease before that is answered.

| 24 MiB, a new client, seconds | Before | After | With no pause |
|---|--:|--:|--:|
| The mirror is empty | 4.1 | 0.19 | 0.20 |
| It is whole | 2.9 | 0.03 | 0.03 |
| The value has been replaced | 3.7 | 0.15 | 0.04 |

Each cell is one run. The first design looked for another copy once, as a plain fetch does. Five readers on 400 Mbit/s then waited over 3 s in two rounds of twelve, probably since a false alarm had used that search up.
A test in which the other copy is paused for the first 0.6 s shows that fault: 3.4 s, and 0.8 s now that each ping may search. A move drops the pieces on their way, so each doubles the wait before the next.
On that link a pause now costs the readers 0.1 to 0.3 s, and up to half of the value crosses twice. In calm rounds 0 to 30% did.

## What was left

- **A read under a held lease still waits for its silent node.** Another copy has the right bytes, but a silent node may have crashed, and P5 says that its tokens then fail. To fail early would break P1 for a node that is only paused.
- A plain fetch still looks for a detour once. A mirrored get still waits for its own host's node, and 0.6 s for a feeder.
- A client whose every few lookups meet a pause or a full link reaches a hedging time of 1 s, and its mirrored get then took 3 s. With 100 quick lookups between gets, none of the last 17 rounds of 30 took over 0.91 s.
- Fifty new clients on one link of 50 Mbit/s received 1.3 to 1.5 times their values' bytes, of which 0.11 was for connecting. Six received 1.05. It was not compared with an earlier build.

## What held

| Tried | Result |
|---|---|
| Gets, batches, ranges and `get_each` of 100 B to 17 MB, under overwrites, through pauses, kills, cuts and resets. Two and three copies, a job's secret, and mirrors | About 66,000 reads were right and never stale. The slowest call took 0.39 s, and most kinds under 0.2. Short pauses leaked no lease. Cuts and resets left a few to expire |
| `get_each` with 846 cancellations, 205 signals, four rivals, 30,000 absent keys, 2,000 iterators, a closed client, and exits. Two consumers through a pause, a kill and a lost machine. A C++ callback that throws or calls again | Each object was given once for each of its reads, or stayed |
| Eight readers stopped with 60 gets of 4 MiB each on their way, while the values were replaced | All were right, and the node's heap stayed at 11 MiB |
| A reader that spins, exits, is killed, is stopped or forks straight after a release | Its lease ended within 0.3 to 11 ms, on cores that other work filled. That does not check P2's 5 ms |
| An idle client | It woke once in 3 s, which was the test's own sleep. It renewed views, let a dead node's segment go, and followed a map whose first nodes had all left |
| 7,588 arrays at the edges of blocks and sections, from unaligned memory. One of over 4 GiB. Bytes that change while they are unpacked | Exact, or `InvalidArgument` |
| `decode(view)` after its node was killed and its memory used again | Leaving `with` raised `LeaseInvalid`. Inside it, `decode` once raised `InvalidArgument` |
| Packed TransferQueue rows of up to 1.6 MB through 15 faults, and their checkpoint. Packed items and parts through a save and a load | Exact |

The documents of 3f245ef8 never gave the layout of a `tensors` value, so no documented use read ranges of one. They did say that every array of `decode(view)` points into the view, and the changelog has that upgrade step.
