# A stream of deltas took 386 MiB, not 256

**Found** by a model tester. It took a model of which only a part trains.

**Cause.** Batches were sized by the mean pack.

**Fix.** They are sized by the packs that they have, up to 96 MiB. The case then took 194 MiB.

**Tests.** `tests/bugs/cases/weights/stream_of_deltas_overruns_its_memory.py`.
