# Weights to and from GPUs

**Problem.** CUDA tensors went through `.cpu()` and `copy_`: pageable memory, one thread, no overlap, and staging as large as the largest tensor. PCIe 5 carries
about 50 GB/s. One core reads and verifies about 20 into a reused slot (1 GiB in 41 to 53 ms, against 88 into new memory).

**No GPU could be had, in several attempts. Nothing here is measured on one, so the goal of 80% of a pinned copy is unproven.**

| Option | Verdict |
|---|---|
| Register the node's segment, for direct DMA | Damage would be found only after it reached the model. Pinned pages outlive the node. Checksumming alone costs about what a checked copy does (36 to 59 ms a GiB) |
| A ring in Python, on PyTorch's streams | Exact in a trial on the CPU. Every tensor's copy takes the GIL, and there may be 18,000 |
| A ring in C++, with a stream for each thread | Needs an event from the caller's stream, and `record_stream` for each temporary |
| **A ring in C++, on the caller's own stream** | One stream should fill one direction of the link. Order after earlier kernels, and PyTorch's allocator, need nothing more |

The driver is loaded at run time, and 13 of its calls are used. A fetch has eight threads with two slots of 8 MiB each. A publish fills 64 MiB while it puts the
other 64. For a delta, the slot is first filled from the GPU, so the network carries only changes but PCIe carries the model twice.

The fake takes the place of the driver, not of our interface, so the loading and the contexts run in CI too. Its copies happen only when awaited. It cannot show
that our declarations match the real driver's, or order PyTorch's own kernels.
