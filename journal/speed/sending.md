# What a TCP send costs beside its bytes

## The problem

At `c2af452`, `relay` by TCP was 1.7 times memcached, against a target of 2. Two thirds of its CPU was in the kernel, and
[the last pass](relay-speed.md#the-fourth-pass) had tried several savings there and found nothing. But its runs differed by a
tenth, and each saving was worth a few per cent. So the first need was a better instrument.

## Comparing within one run

Each variant became a switch in a shared file (`7c9f99d`: `base/trial.h` and `bench/trials.py`). A driver changes the switches
every 60 to 100 ms, in random order, during one closed loop, and compares each variant with the reference in the same round.
The host's drift is slower than that, so it cancels. Ten seconds for each variant gave a standard error of 0.5% on a quiet host,
and 2% to 9% on one that was losing time to its neighbours. It suits only what acts at once. A backlog outlasts its phase, so it
says little about waits at a fixed rate.

The clue came from a variant that was meant to lose. Flushes of 256 KiB in place of 1 MiB cost 10%, which is 20 µs for each
flush, whatever its size.

## Options

Changes in the closed loop's rate, on 20 cores of a Zen 5, with 14 writers and 16 readers. Rows come from different runs, each
against its own reference.

| Variant | Commit | Change | Kept |
|---|---|--:|---|
| Reuse the pages that headers and small values are copied to | `57e8351` | +4.4%; +4.8% | Yes |
| Hold replies while a batch is still arriving | `7c9f99d` | +3.7%; -0.4%; +2.1% | A client's only |
| Flush up to 4 MiB through one pipe | `57e8351` | +1.6% | Yes |
| Queue 2 MiB of puts before sending, not 512 KiB | `57e8351` | -0.1%; +0.9% | No |
| Keep a 1 MiB pipe for each thread | `533e520` | +3.6%; +3.4% | No |
| The same of 512, 256 and 128 KiB | `533e520` | +2.3%, +0.4%, -1.7% | No |
| **Keep the pipe, but narrow it between sends** | `533e520` | +1.6%; +2.1% | Yes |
| Checksum with the CRC instruction and the multiplier at once | `57e8351` | +0.3%; on Zen 3, +1.5% | No |
| Send values from 64 B by reference | `7c9f99d` | +1.4%; -4.7% | No |
| No sends by reference | `7c9f99d` | -10% | No |
| Receive 128 KiB to 2 MiB at a time; refer from 32 KiB | `7c9f99d` | -4.8% to +0.7% | No |
| Read by `get_many`, and lease only what is abandoned | `9b5b036` | -3.7% | No |
| A private pool of bytes in every client | Not committed | -5.5% | No |

The savings together, against none of them: 12% on the Zen 5 (with the wide pipe), and 7.5% on 32 cores of a Zen 3. Without stations it was
7% there.
As whole builds in turn on the Zen 3, `c2af452` gave 524,000, 530,000 and 551,000 puts a second, and `ad679f3` 576,000, 545,000 and 611,000.

**Holding what passes between nodes** gave 8% more puts with two copies on three local nodes, and was on main from `63c6a45`. But the job is judged
by its waits. One set of runs [on separate machines](scale.md) hinted at harm, and a quiet machine showed it. At 30,000 puts a second, with one call
in a hundred a batch:

| Put wait, µs | p50 | p99 |
|---|---|---|
| `c2af452` | 1,475; 618; 717 | 15,532; 3,899; 3,850 |
| With that hold, in turn | 2,212; 946; 1,122 | 34,341; 5,931; 5,669 |
| `c2af452`, on another VM | 565; 729; 700; 639; 453; 537 | 3,375; 3,719; 4,112; 3,490; 3,211; 3,703 |
| Without it (`ad679f3`), in turn | 692; 602; 508; 492; 688; 541 | 3,654; 3,178; 3,031; 3,097; 3,686; 3,277 |

That commit also went back to queueing 512 KiB before a send, from 1 MiB. The two were not measured apart.

**The pages.** A send by reference leaves the kernel pointing at its small parts too, so those were copied to fresh pages, and the old
ones dropped. That was 68,000 page faults and 2,000 flushes of every core's TLB each second. Pages can be reused once the other end has
*read* them, which an acknowledgement does not show: on loopback it comes first. A client knows from its replies. A fetch server cannot
know, so the reader now says so in its next request. Links between nodes still take fresh pages, since an unanswered hint may follow their last write.

**The pipe.** A wide one is worth 1.4% more. But 64 of them spend an unprivileged user's allowance, and a host has 50 clients.

**The checksum** ran at 67 GB/s against isa-l's 46 in a loop of its own, on 12 KB. In the job its input is seldom in the nearest cache.
That was too little for 45 more lines of vector code.

## What did not help elsewhere

| Tried | Commit | Result |
|---|---|---|
| Shared memory: other prefetch hints and distances, prefetching the destination, no fence | `9b5b036` | -6.0% to +0.3% |
| Streaming stores for batches over 1 MiB | `9b5b036` | -15% |
| Huge pages for the heap | A setting of glibc | No gain, in two runs each |
| `SCHED_BATCH`, other slices and niceness for the node's threads | `7c9f99d` | Nothing above the noise |
| No polling, without stations | `7c9f99d` | -7% to +1% |
| The loaded `squeeze` by TCP, with 17 ways of waiting | `965981f` | The share over 1 ms went from 0.4% to 7% to 43% as the machine went from 66% to 75% to 87% busy. No variant moved it as much |
| A node in another scheduling group: yield less, yield more, or nap after a slow turn | `40ffcfb` | No gain. Giving up after 8 yields was clearly worse |
| 64 or 128 writers in a search, and 32 or 40 readers | | No better for either store. More readers cost Leasehold up to a quarter more CPU, so its search by TCP now has 22 |

With the node apart, we watched two readers that were behind share one core for a second. They never sleep, so no wake-up moves them.

## Spending a copy to spare the kernel

The reader's kernel copies from cold memory at 8 GB/s, and the page references miss the cache too. So we tried copying a whole send into a warm, packed
buffer of huge pages, with our prefetching copier, and referring to that (`d555b35`). We expected 7%. Against 470,000 puts a second, with a standard error of 0.9%:

| Variant | Change |
|---|--:|
| The fetch thread copies | -9.8% |
| The writer copies | -3.5% |
| The fetch thread only prefetches, to the nearest cache or the second | -4.3%; -3.9% |

The trial still made the stamps' round trip, which a copy could spare. That is worth about 2%. A batch is 1.7 MB, so it does not stay in a core's cache, and
is then fetched twice.

## What is left

For each object, on the Zen 5, about 4.5 µs go to the 64 KiB segments and 5 µs to taking and dropping references to 4 KiB pages. Copies take 5.
`MSG_ZEROCOPY` and io_uring's zero-copy send would take whole huge pages, but loopback copies for both, so they were not tried. They are the next
thing to try on a real card.

## Wrong guesses

- "One pipe for each thread, and pages faulted in bulk, gain nothing." Together they gain 7%. The instrument was too coarse.
- "The writers contend for the reference counts of their shared pool." They may, but private pools cost more in cache.
- "A gain in the closed loop is a gain." Holding the second copy's writes cost half as much again in waits.
- "A faster checksum in a loop is a faster checksum."
