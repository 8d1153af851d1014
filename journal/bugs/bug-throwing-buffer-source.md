# A `BufferSource` that threw led to a use after free

**Found by** a model tester of the clients.

**How it showed.** 5 of 5 waiting calls of `get_leased` took SIGSEGV.

**Cause.** Pins held raw pointers, and the unwind destroyed the holdings first. It also counted the reads that had been made.

**Fix.** A pin shares its holding, and the unwind gives the reads back.

**Test.** `Claims.AWaitingGetWhoseBufferSourceThrowsUsesNoRead`.

**Cost.** None.
