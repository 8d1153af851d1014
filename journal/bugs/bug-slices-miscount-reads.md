# `read_slices` counted a few bytes as a whole read, and a whole read as none

**Found by** two model testers of the clients.

**How it showed.** 16 bytes freed a `reads=1` object. All 16 MiB of another, by TCP, left it to be read again.

**Cause.** The read path noted the whole chunks that it checked, in the order in which they came.

**Fix.** `read_slices` notes what its slices cover, once all have passed.

**Test.** `Claims.SlicesCountOnlyIfTheyCoverTheObject`.

**Cost.** None.
