# Ranks raised Full, and their set was current

**Found by** a model tester of the fixes to weights.

**How it showed.** With the object table nearly full, 3 of 72 publishes that raised `Full` on some rank were fetched by samplers.

**Cause.** Rank 0 tells the others the version in new keys, after the commit, and passed a refusal of those on. So did a rank that repeated its receipt.

**Fix.** Rank 0 returns the version whatever happens to that message. A rank that is not told, or cannot repeat its receipt, raises `Unavailable`, which leaves the outcome open.

**Tests.** `tests/bugs/cases/weights/full_on_ranks_though_published.py`.
