# Removed weights became current again

**Found** by a model tester. A publisher that had been taken for dead woke, failed, and brought a removed set back.

**Cause.** A set that a live draft needed was spared with its verdict.

**Fix.** A set that outlasts its name loses its verdict.

**Tests.** `tests/bugs/cases/weights/woken_publisher_revives_removed_weights.py`.
