# The simulator, planted bugs, chaos and fuzzers, with placed keys

A model ran all four in 90 minutes, on eight cores of a busy machine. None found a wrong answer or a loss.

## The simulator

`make sim` was not run whole. A seed takes 0.12 to 0.71 s of CPU, so its 19 lines of 100,000 seeds would take about 150 core-hours, where the Makefile said 5.
Building the simulated code with `-O3` in place of `-O1` saved 5%, and another allocator 0 to 11%, on 30 seeds. The profile is flat. So both stay as they were.

Every line ran with fewer seeds, from 2001 and from 3001, which CI never uses. Each that requires its probes reached them. The code moved on between the runs.

| Lines | Seeds of each |
|---|---|
| `--placed` | 2,000, and 1,000 of them again after the fix below |
| `--one-copy`, alone and with `--queues`, `--pipeline` and `--reserving`; `--pipeline`, `--reserving`, `--moves`, `--racks`, `--hosts` | 2,000 |
| The other nine | 1,500 |
| Not in `make sim`: `--moves` with `--one-copy`, `--pipeline`, `--reserving` and `--queues`; `--damage` | 400 |
| Not in `make sim`: `--time-limits` | 1,000 |

That is 36,500 runs of a seed, without the repeats. Two failed:

- `--placed`, seed 3762: [a put found no witness](../bugs/bug-placed-put-finds-no-witness.md), and waited for a paused node.
- `--time-limits`, seed 3002, only at `-O3`: a crash in the harness. Its workers read a flag on a stack frame that had ended, and one called a closed client.

## Planted bugs

All 131 still applied, and 20 were added: for deposits, placed puts, single copies, readers, reservations and counts. In the end each of the 151 was caught.
They ran in parts, at `-O1`. A bug with no named test got 250 seeds and not 1,500, and then the unit tests or the promises. Those that a unit test then caught now name it.

These were not caught by the suites that were tried, and are now:

| Bug | Why it survived | What catches it |
|---|---|---|
| `a-fill-ends-before-a-remove-that-it-reflects` | A fill now always takes a second tick, and the test looked after one | The same test, after five |
| `an-erased-copy-still-vouches` | A later rule gives the test's retry the same answer | The same test, which now asks the log too |
| `a-client-holds-a-lease-too-long` | It once fell within 40 seeds, and now outlasted about 1,300 | The simulator compares each lease's time with its ttl |
| `a-get-returns-a-late-value` | Likewise | The load `--readers`, at seed 1 |
| `handover-with-writes-in-flight`, `a-restore-ignores-marks` | They outlasted 250 seeds, and had no unit test | New unit tests |
| A deposit under another key, or ordered as kept | Only its bytes and its `reads` were tested | New unit tests |
| `singles-are-given-up-while-served` | No test of the planner had members with an old map | A new unit test |
| `a-single-needs-no-listed-prefix` | It outlasted 1,500 seeds of `--one-copy` | A new unit test |
| A reservation that never lapses, or is not counted | They outlasted about 900 and 200 seeds of `--reserving` | New unit tests |

So the simulator is weak on reservations and on the list of prefixes with one copy. And a test can stop testing when a neighbouring rule changes, which only its planted bug shows.

## Chaos

All six lines of `make chaos` passed at the first try, at `-O3` and before the fix above: 15.4 million operations and 116 faults, with no violation. They took 30 minutes beside the other runs.

## Fuzzing

`requests` now also makes keys with one copy, reservations, markers, a put's new fields, and seven more kinds of request. `decoders` has 16 more messages, the map's reply, and the parsers of names.

| Target | Wall time | CPU | Inputs | Findings |
|---|---|---|---|---|
| `requests` | 25 min | 13 min | 100,141 | None |
| `decoders` | 21 min | 7 min | 9,507,422 | None |
| `packing` | 21 min | 7 min | 3,138,917 | None |
| `recovery` | 2 min | 37 s | 14,818 | None |
| `tensors.decode`, by a script that mutates stored values, without sanitizers | 10 min | 3 min | 6,426,800 | Only `InvalidArgument`. Its 64,268 sound values, 23,628 of them packed, came back bit for bit |

`requests` spent two thirds of its time starting a node of 4,096 partitions, and ran 8 inputs in a second of CPU. The fuzzers are now built with 16 partitions and 4 shards, and it runs 130.
`decoders` and `packing` ran before that change. `requests` was still finding new edges at the end. Its node is alone, so a deposit never meets a real chain there.
