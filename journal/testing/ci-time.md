# The time that `make test` takes

## The problem

At 0.3.0 a run took 34 minutes on 32 cores, and two of the last four failed in cluster tests that had met a stall. Its four stages waited for each other.
Each of the 357 bug cases reserved four cores, though 36 sampled ones used 0.56 on average, for 20 s.

## One schedule

| Option | Why not |
|---|---|
| More goals at once in each stage | The barriers stay, and make knows nothing of cores |
| A scheduler of our own | It could hold cores back for a wide job. But CTest already has needs, costs, resources, time limits and reports |
| CTest's `PROCESSOR_AFFINITY` | A case that declares one core would have all its nodes on one, and they would suspect each other |
| Fixed cores for compilers, and the rest for tests | Each set is idle for much of the run |
| A job for each C++ test | CTest reads its list before the programs are built, so that needs a barrier |
| **CTest, with pools of four cores as its resources** | Chosen. A job reserves a share of a pool and runs on all of it. Compilers reserve whole pools |

CTest starts whatever fits, so narrow jobs can starve wide ones. Builds of several pools therefore start first, or inherit their pools from the build that they need, and jobs of a whole pool
come before the rest. A trial with all 602 jobs replaced by sleeps, on eight pools, showed the builds and linters in that order. The two cases of 60 nodes came last, when the pools had emptied.
In that trial a failed build, a failed test and a hang were each reported, and the job that needed the build counted as failed.

These were measured on four cores, while the machine's other 28 were in use.

| Job | Seconds | Cores used |
|---|--:|--:|
| AddressSanitizer's build, with nothing cached | 531 | 3.8 |
| ThreadSanitizer's | 241 | 3.9 |
| The binding, for each other Python | 49 to 58 | 2.7 |
| Packaging | 95 | 2.0 |
| A sixteenth of the cluster tests, optimised | 35 | 0.8 |
| One under AddressSanitizer | 55 | 1.5 |
| Each of four under ThreadSanitizer | 56 to 133 | 1.7 to 2.5 |
| Chaos on four nodes | 47 and 51 | 1.3 and 1.9 |

Guessing a case's cores from its source is unreliable: `py310_ctrl_c_in_aio_call_hangs_run` looked idle, and used 3.3. So the table of times can raise a job's share.
The kernel credits no parent with the CPU time of processes that end with their namespace, which is how a case's nodes end. The case's first process lists them before it exits.

The first whole run took 25 minutes, and 316 of CPU, with few jobs timed and other work on the same cores. The table of times is from that run.

In the second, six nodes under ThreadSanitizer took over their 30 s to share out their copies. They want 5.5 cores, and the schedule had pinned them to four, where before they
could use any. The optimised test takes 3.0 s at 0.3.0 and 3.1 s now. That test now has two pools, and the same limit.

That run also hung in a forked child under AddressSanitizer. It happened again within about 40 repeats, and both of the child's threads were waiting for a lock of the sanitizer's own allocator.
In that build alone, tests now fork once the other threads sleep.

`store/waiting_puts_empty_and_block_a_healthy_node` failed in it too. With three runs on four cores, 0.3.0 fails 2 of 12 and this build none of 12. So sharing a pool shows a race that the
release has as well. The case has its four cores to itself again, and the race is a known issue, not traced.

## The builds

| Change | Gain |
|---|---|
| pip builds the binding for tests without isolation, so nanobind's path stays the same | After a change that leaves the binding alone, 16 s. A whole binding takes 50 s. The install from a git URL is still isolated, as a user's is |
| A file that shares a private name is compiled apart. Before, its whole target was, after a failed attempt | 17 files are listed, and both sanitized builds passed at their first attempt |
| Units name their files by relative paths, and ccache ignores the folder | A fresh clone finds the sanitized objects in the cache, but for tests that have a path compiled in |
| clang-tidy's units have at most 16 files, and those 17 are kept out of them | Not measured by itself. The largest unit took 3.4 minutes |

## Stalls that no test planned

| Option | Outcome |
|---|---|
| Scale every period of the control plane in tests | No. Safety rests on two of them, and a test build would differ from the product |
| Long detection for all tests, unless one opts out | No. A new fault test would lose the real times unnoticed |
| **`--suspect-after`, for a list of tests** | Chosen, for 58. The fixture fails a listed test that uses a fault. That caught two which I had listed wrongly, since their suite's set-up adds proxies |
| **etcd skips `fsync` in tests and in `leasehold up`** | Builds now write to the disk while clusters run. No test loses power |

The 2 s lease and the 600 ms for which a map is fresh are unchanged, so a longer stall is still a fault. How much rarer this makes failures was not measured.

## At 0.4.0: the aim of 25 minutes was missed

A run of 1,357 jobs on 32 idle cores took 29.6 minutes, and 445 of CPU. Most of its builds were cached, though AddressSanitizer's was not.

A script replayed CTest's rules on that run's times, and gave 29.5 minutes. For a fresh machine it takes the builds' CPU time from an earlier run on a busy machine, and spreads the four large builds over their pools.
It assumes that no job slows down when its pool is fuller. Every figure for a change below is from this replay.

The jobs reserved 919 of the run's 947 core-minutes. So their order can gain a minute at most, and the time follows from what they reserve.

| Jobs | Reserved, in core-minutes | Used |
|---|--:|--:|
| 1,085 bug cases and controls | 395 | 145 |
| ThreadSanitizer's tests | 176 | 79 |
| The optimised C++ tests, of which the simulator is 52 | 114 | 75 |
| AddressSanitizer's tests | 76 | 45 |
| pytest | 70 | 26 |
| Builds. With nothing cached they use 145, the fuzzers' included | 36 | 34 |
| Linters | 33 | 31 |
| Chaos, packaging and fuzzing | 19 | 9 |

| Change | Minutes, as cached | On a fresh machine |
|---|--:|--:|
| None | 29.5 | 33.8 |
| **A new table of times.** 214 jobs were missing from it. Others had outgrown their shares, and now get more | 29.0 | 33.3 |
| **One core for a test that computes on one thread.** The quarter to spare had rounded each up to two | 28.4 | 32.7 |
| **Both** | 27.9 | 32.2 |
| Jobs of three cores go before narrower ones. Rejected: they now run last and have a pool each, and would have to share it | 29.3 | 33.5 |
| Both, with that order | 27.6 | 31.9 |

On 24 cores the two changes take 39.9 minutes to 37.7, and 45.5 to 43.3 on a fresh machine.

Under ThreadSanitizer the tests of `src/cluster` took 511 s and those of `src/store` 433 s, against a limit of 600 s. Each is now three jobs, and the control plane's simulation, at 360 s, is two.
That saves no time, but a slower machine no longer fails them.

A fresh run needs 554 minutes of CPU, which is 17 minutes on 32 cores with none idle. To end in 25 it would have to reserve about 220 core-minutes less than the 1,003 that it does.

| Option | Saves, in core-minutes | Why not |
|---|--:|---|
| Compile, lint and simulate at idle priority, on the cores that tests reserve and do not use | Up to 260 | Tests whose time is real would share caches and memory bandwidth with compilers. It would take many whole runs to show that none fails more often |
| Half a core for a case that uses under 0.4 on average | 51 | Eight clusters could start at once on four cores. For those under 0.1 it saves only 8 |
| Fewer than 16 cores for the three runs of large clusters, which end the run | 26, with 8 each | They use under four on average, but their nodes start together |
| Leave the tests that have one thread out of ThreadSanitizer's run | About 25 | It also checks the order of locks, which needs only one thread |

These guesses were wrong.

- The three minutes in which the last jobs run alone are not the cause. Those jobs reserve half or all of the machine.
- AddressSanitizer's build takes 15 minutes on its one pool, but is not the critical path. With two pools the run is as long.
- No compiler pass stands out in that build. In one unit, the dearest optimisation took 6% of the time, and parsing 15%.
- Python's start is not the cases' cost. The shortest take 0.4 s in all, and the mean is 13 s.

### The rigs that start clusters

There are still six in Python: the bug cases', the chaos test's (which `bench/faults` builds on), the command's tests', `bench/scale`'s, `bench/peers`' and the recorder's.
The first two, `bench/faults`, `bench/scale` and the upgrade tests now take their command lines for etcd, `serve` and `init` from `tests/rig`.

Each still runs its own processes, since they differ on purpose. A bug case leaves them to end with its namespace, the chaos test gives each a host and a session, and the command's tests spell out the flags that they check.
One class for all would change the timing of a thousand cases, and the scheduling behind the benchmarks' figures. The recorder stays apart so that it is independent.

## Earlier: three stages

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

### A cluster that never formed

Under ThreadSanitizer, a cluster of six failed to form in two of three runs. I blamed the Python suites beside it, and gave it a stage of its own. It failed there too.
Each time, the first map had only two or three nodes. Moving 2,700 copies to the rest ranks every partition for every move, which took 9 s in that build, on the thread that
renews the editor's lease. Each new editor began the same plan. Building those files without that sanitizer hid it for a while. [The plan is now cheap](../cluster/placement.md#the-cost-of-a-plan), and they are built with it again.

The stage of its own is gone again. On 16 tests at once it took over four minutes, and two other tests ran out of time in one run: `Bounds.Waiters`, which takes 20 s
in that build even alone, and a repair's wait in `RollingRestart`. [Later work](flaky-tests.md) cured the first, and halved the time of the second. After that, whole runs with a warm compiler cache took 13 to 15 minutes, beside other work.
