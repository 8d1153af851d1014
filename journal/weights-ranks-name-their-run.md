# Ranks that publish together name their run

**Problem.** A rank that outlived its launcher's restart could join the new run's set. 0.3.0 took a run's identity from the process group's store, and
then guessed from the ages of processes. [No guess can be right](bug-weights-survivor-of-first-publish.md): a survivor and a rank that started early look the same.

| Option | Verdict |
|---|---|
| Require `run` only under `torchrun`, and for file stores | It keeps `tcp://` and `env://` programs as they are. But their store is reused too if rank 0 survives and only other ranks restart, as when a failed pod is replaced. A caller can also pass any store. That is by reasoning, and was not run |
| A broadcast in the first `publish` | It hangs if a rank misses that step, or if `publish` runs beside training |
| **Require `run` of every publish with more than one rank** | Chosen. No store is safe from every launcher |

It deletes the ages, the memory of which processes have met, and the use of PyTorch's private store: about 140 lines. Ranks of a process group that have never met now also
notice each other's death within 20 s. The cost is two lines in each sharded trainer, and the error says which.

**Tests.** `weights/survivor_that_never_published_joins_next`, whose ranks name their run only when they are made to, and `replicas_publish_side_by_side`.
