# Lossless deltas

Every publish moved the whole model. In a GRPO run on SmolLM2-135M, one step changed 0.3% to 1.8% of the bf16 elements. With NumPy, a step of 1.3% in 269 MB took
10.5 MB as indices and values, 4.6 MB as XOR and zstd, and 2.4 MB as gaps, differences and zstd. Skipping equal blocks gains nothing: 96% of 4 KiB blocks change.

## The design

| Question | Chosen | Not chosen, by arithmetic alone |
|---|---|---|
| Where do deltas live? | Below the byte streams, so ties, fp8, casts and any sharding need no code | By tensor: the codec would know the width, but every path would need it |
| Where do the old values come from? | A copy in the writer's memory | Reading them back costs a pass over the link, which is what deltas are to save |
| When is a new base stored? | After its version is published, [beside the trainer](#a-new-base-without-a-stall) | Before: one step in nine takes a whole pass, which caps the mean gain at 9. An eighth at each step caps it at 8 |
| What if most has changed? | Each shard is whole or a delta by itself, and its older copy is freed | One choice for a set must wait for the scan, and then readers cannot follow the writer |
| How is a part of a block proved? | Its process remembers the checksum of what it made | The publisher does not know how readers are cut. Checksums of rows would outweigh the delta |

## What failed

- **Differences of 16-bit lanes gave a wrong bit.** A reader of `uint8` columns can have one byte of a lane, and the carry came from the byte that it lacked. Its own checksum could not
  see that, since it proves only the starting point. The test of random blocks found it. Differences are now by byte.
- **A crash between sealing a base and freeing the old one left two**, so the next trainer needed room for three. The test that stops a publisher at each call found it.
- **Wrong guess: that the link would be the limit.** With 16 hosts on four cores, the cores are. A step took 0.66 to 1.25 s, of which the link needed 0.06.

## What each change gained

These are from profiles of 16 hosts on four Zen 5 cores of a busy machine, with 2% of 256 MiB changed. The changes went in together, so each figure is its phase of the profile, not a run of its own.

| Change | Phase | Before, ms | After, ms |
|---|---|--:|--:|
| No listings ahead of a delta, if this process finished the last set | Until the scan begins | over 250 | 60 |
| A pack for 16 MiB, not 8 | Scanning, and passing packs on | 450 | 175 |
| Patching a block where its tensors lie; plain gaps, and one small frame in place of three | 15 readers apply | over 450 | 250 |

On one core, over 512 MiB with 2% changed, finding the changes ran at 1.9 to 5.0 GB/s, and applying and checking them at 3.3 to 11.6. `memcpy` ran at 5 to 18 in the same runs, so
the machine was too busy to say more than that finding misses half of its rate.

With all changed, a step took 7.0 to 8.1 s against the release's 6.5. The guess was that small batches let the link idle. "Send whole shards of a delta in large batches" gave 7.1 to 8.4, and was
reverted. The same build took 7.1 to 8.3 s with no deltas at all, so the cause was elsewhere: puts from eight threads came late, and were repeated.

[Performance](../speed/earlier-figures.md#deltas) has the results.

## A new base without a stall

Each ninth `publish` held the trainer for a whole pass: 5.9 s against 0.25 on 60 hosts with limited links, and 6.7 s against 0.19 on 16 at 100 Mbit/s.
The base comes from the writer's copy, which the next `publish` changes.

| Option; only the last was built | Cost |
|---|---|
| A thread with a second copy | Another model's worth of host memory |
| A thread that the next `publish` waits for | With steps shorter than a pass the stall only moves, and then samplers wait too |
| A ninth of the shards in each `publish` | The trainer is held as long in all |
| **A thread that the next `publish` stops** | That `publish` waits for a seal and for old shards to be freed |

Each shard already had a base of its own, so a seal of some shards needed no new format. The oldest go first. A base that meets `Full` is sealed in the same way, so it can now
proceed in less room than a set. The thread also stops if another publisher refuses its seal, or the set is removed.

On those 16 hosts with 64 MiB, sharing three Zen 5 cores, the longest of 27 steps held the trainer for 0.65 s. The five that stopped a base took 0.43 to 0.65 s, **for their samplers
too**, and the rest 0.11 to 0.28. That is the price of steps shorter than a pass: with `--training 7`, all of 11 steps held it for 0.13 to 0.26 s. The 6.7 s is from an earlier run, on four cores.

## Many tensors

Fetching 18,432 tensors took 2.4 s, nearly all of it planning in Python. A plan now holds numbers in place of tensors, and is kept under the targets' signature: keys, addresses, strides,
shapes and dtypes. The identity of the dict or of its tensors would be cheaper, but `state_dict()` makes new ones, and `t_()` or `.data =` changes one in place.
The index has its step on a line of its own, so that the rest is the same bytes at each step.

## Left to do

- Ranks still send each other the description of every tensor at each step.
- A reader of a few columns gets and decodes the changes of all columns.
- A new base also stores the shards that have never changed, as with a frozen model under LoRA.
- A follower applies nothing until the set is published, though it could decode ahead.
