# A checkpoint kept half of an overwrite

**Found by** a model tester.

**How it showed.** On a full node, an overwrite's small field landed and its large one waited for room. A save succeeded
meanwhile, and so did the put afterwards. After the load, the sample could never be read.

**Cause.** The save took two equal listings to mean that no put was under way. Its own pause held off the clears that the put needed.

**Fix.** The save checks the stamps of the rows that it has copied. If a sample is torn, it waits 5 s for the rest to land,
and then fails and names the sample. What a put that [has ended](bug-tq-notes-of-failed-puts.md) has left is saved as it is.

**Failed attempt.** At first any torn sample failed the save, so one refused overwrite stopped every later checkpoint.
The case `transfer_queue/load_makes_a_torn_sample_readable` caught that.

**Cost.** A save can fail on a full cluster, and must be made again.

**Test.** `test_a_copy_never_has_half_of_an_overwrite`.
