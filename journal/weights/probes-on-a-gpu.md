# Probes on a GPU

A wheel of `2d0aad56` ran once on one NVIDIA H200, with PyTorch 2.11.0 and CUDA 13.0, against one local node. Models wrote the probes, which are not in this repository.
Each ran in a process of its own, with its trigger and without.

| Probe | Result |
|---|---|
| Training with deltas | Passed |
| A per-thread stream | Passed |
| A fetch beside a graph capture | Passed |
| A model that is offloaded during a fetch | Passed |
| An iterator that reuses one buffer | Passed |
| Several threads at once | Passed |
| A cancelled fetch writes nothing later | Passed |
| A tensor of over 4 GiB | Passed |
| Awaited calls on a side stream | No verdict: the probe indexed a `Batch`, which is its own mistake |

Nothing was timed. Several GPUs, NCCL, and the later change that fills copies for a module's own load have not run on one.
