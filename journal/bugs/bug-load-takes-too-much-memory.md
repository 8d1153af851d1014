# A load took far more memory than documented

**Found by** a model tester.

**How it showed.** Values of 32 MiB took 257 MiB, for 96.

**Cause.** Each of eight workers could hold a value of up to 32 MiB.

**Fix.** Values over 8 MiB are in memory one at a time.

**Tests.** The case `load_takes_far_more_memory`.

**Cost.** Values of 8 to 32 MiB no longer load side by side. The time was not measured.
