# The time that `make test` takes

A run on a fresh machine of 32 cores took 28 minutes beside other work, and used 169 minutes of CPU: a fifth of the cores. Its goals ran one after
another, and most of them wait for something.

| Goal | Minutes | What it waits for |
|---|--:|---|
| Python's tests | 6.2 | One process |
| ThreadSanitizer's | 3.6, and 2 to build | Four shards of cluster tests |
| The fuzzers | 3.5 | Their build, for 15 s of fuzzing |
| clang-tidy | 3.4 | Its largest unit |
| The optimised tests, packaging and chaos | 1.8 each | One shard, pip, and three runs in turn |

| Option | Why not |
|---|---|
| `make -j` over all the goals | Tests of failover would run beside a hundred compilers, and a small machine would run out of memory |
| pytest-xdist | Another dependency, where three goals give the same |
| **Three stages, each with one goal at a time for each 8 cores and 24 GB** | Chosen. A small machine runs them in turn, as before |

The three builds' tests still run one after another, since each takes every core, with Python's beside them. The slow suites have eight shards, not four.
No test was dropped, and TransferQueue's own were added.

## A cluster that never formed

Under ThreadSanitizer, a cluster of six failed to form in two of three runs. I blamed the Python suites beside it, and gave it a stage of its own. It failed there too.
Each time, the first map had only two or three nodes. Moving 2,700 copies to the rest ranks every partition for every move, which took 9 s in that build, on the thread that
renews the editor's lease. Each new editor began the same plan. Building those files without that sanitizer hid it for a while. [The plan is now cheap](placement.md#the-cost-of-a-plan), and they are built with it again.

The stage of its own is gone again. On 16 tests at once it took over four minutes, and two other tests ran out of time in one run: `Bounds.Waiters`, which takes 20 s
in that build even alone, and a repair's wait in `RollingRestart`. [Later work](flaky-tests.md) cured the first, and halved the time of the second. After that, whole runs with a warm compiler cache took 13 to 15 minutes, beside other work.
