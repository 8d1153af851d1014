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
