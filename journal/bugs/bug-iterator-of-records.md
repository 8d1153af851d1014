# An iterator's NumPy records were all stored as the last

**Found** by a model tester. Eight records from one buffer came back equal.

**Cause.** NumPy scalars were taken for immutable, but a record points into its array.

**Fix.** Their bytes are copied at once.

**Tests.** `tests/bugs/cases/weights/iterator_of_records_stores_the_last_for_all.py`.
