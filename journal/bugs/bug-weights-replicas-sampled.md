# Ranks that disagreed about a tensor were not refused

**Found by** an earlier review, as a known limit. A model tester showed that it was wider.

**How it showed.** Tensors that agreed only in column 0 were accepted. Two pipeline stages that both numbered
their layers from 0 lost half of their layers with no error.

**Cause.** Plain tensors were compared by 256 evenly spaced elements. `Shard`s, DTensors and tensors beside
DTensors were not compared.

**Fix.** Each rank that shares a block with another sends its CRC-32 with its receipt, and rank 0 compares
them before it commits. Beside DTensors, the running statistics of PyTorch's norm layers still come from the
first rank, since FSDP leaves them different on each.

**Test.** `test_replicas_that_differ_in_one_element_are_refused` and `only_a_norms_statistics_may_differ`.

**Cost.** Each rank reads its replicated blocks once more. The refusal comes after the writing, and the draft
is then freed. Other buffers that differ between ranks must be left out on all but one.
