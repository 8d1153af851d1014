# A request ring of 4 MiB that begins again when it is empty

**A batch now fits its ring whole, which takes about 1 ms off the put p99. A ring uses only as much memory as its longest backlog.**

## The problem

A batch of `relay` has 1.7 MB, and the ring had 1 MiB. So each writer slept and was woken in the middle of its call. [A ring of 4 MiB](where-the-time-goes.md#each-switch-alone) had sustained 3% to 10% more.
It was left out for its memory. A writer went round all of its ring, so 50 busy clients would have held 200 MiB, however small their calls.

## The design

A writer that finds its ring empty, and is 64 KiB or more into it, goes back to the start. It says so in a word beside its position, which the reader loads anyway. A client of small calls now holds about 100 KiB, where it held 1 MiB. One of large calls holds up to 4 MiB, until it has been idle for a second.

A ring that grows was not built. It needs a second mapping, and a moment at which both sides change over.

## Figures

`relay` by reference on 60 nodes and 32 quiet Zen 3 cores, at 100,000 objects a second, for 3 s a run. A model made the runs. The first row is from another cluster on the same VM, just before.

| | Put p99, ms | CPU µs for an object |
|---|---|---|
| 1 MiB | 10.1, 10.1, 10.1 | 243, 237, 237 |
| 4 MiB, all used in turn | 11.0, 9.8, 10.1 | 244, 232, 228 |
| **4 MiB, from the start when empty** | 8.3, 9.3, 9.6 | 232, 229, 229 |

The host kept back 3% of the CPU time in the second row's first run. Going back was meant only to save memory. It probably gains because fewer pages are touched.
