# Ranks name their run, unless their store proves it

**Problem.** A rank that outlived its launcher's restart could join the new run's set. 0.3.0 took a run's identity from the process group's store, and
then guessed from the ages of processes. [No guess can be right](../bugs/bug-weights-survivor-of-first-publish.md): a survivor and a rank that started early look the same.

| Option | Verdict |
|---|---|
| Require `run` only under `torchrun`, and for file stores | It keeps `tcp://` and `env://` programs as they are. But their store is reused too if rank 0 survives and only other ranks restart, as when a failed pod is replaced. A caller can also pass any store |
| A broadcast in the first `publish` | It hangs if a rank misses that step, or if `publish` runs beside training |
| Require `run` of every publish with more than one rank | Built first. It is safe, but broke the documented call of every sharded trainer |
| Each rank claims its number in the store | A rank that dies before its first publish has claimed nothing, so its replacement passes |
| **Trust a `TCPStore` that rank 0 hosts, and that exactly the group's size have joined** | Chosen |

Rank 0's store returns only once that many have joined. If the count is still the same when a rank first publishes, that rank is one of them. A survivor's
connection ends with its own rank 0, so it never learns the next run's id. The ages, and the memory of which processes have met, are gone.

**Cost.** PyTorch keeps the count under `init/`, and puts `/` before every key that a caller names. So Leasehold asks for it on a connection of its own, in the store's
protocol, once for each process. It learns from the store's `repr` that rank 0 hosts it. Neither is a public interface, and only PyTorch 2.13 was run. If either changes, ranks are
refused, and must name their run. Under `torchrun` they always must. If a launcher of another kind hosts the store, rank 0 is refused at once, and the others may wait for their `timeout`.

**Tests.** `test_weight_runs.py`, and `weights/survivor_that_never_published_joins_next`, whose ranks name their run only when they are made to.
