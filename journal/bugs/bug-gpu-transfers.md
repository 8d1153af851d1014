# Three faults of transfers to a GPU

**Found** by a model that read the code. By reading: a tensor that moved left copies landing in freed memory, a transfer broke another thread's graph
capture, and the per-thread stream was another stream on each helper.

**Cause.** Bare addresses were passed, calls ran in the default capture mode, and handle 2 was shared between threads.

**Fix.** Storages are held and checked afterwards. Calls run in the relaxed mode. The legacy stream, which is in order with every thread's own, stands
in for handle 2. All of this is tested on the fake driver.

**Tests.** `python/tests/test_gpu_weights.py`.
