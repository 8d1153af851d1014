# Recalls took a node's memory without bound

**Found** by a model tester. Five million `Recall` requests grew a node of 16 MiB by 100 MiB.

**Cause.** Only a write trimmed its partition's fence.

**Fix.** Raising the fence trims it too. The tester's program then showed 1 MiB.

**Tests.** `tests/bugs/cases/store/recalls_take_memory_without_bound.py`.
