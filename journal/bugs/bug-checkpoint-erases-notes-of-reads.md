# A checkpoint erased a stand-in's notes of reads

**Found by** a model tester. **It is open, and no fix was tried.**

**How it showed.** One copy was down, `reads=2` objects were read once, a listing came, the stand-ins restarted and the other copy was lost. All 200 were delivered three times.

**Cause,** by reading. A note has version 1, so `drop_tombstones` takes it for one that the checkpoint replaces.

**Test.** `reads/listing_erases_a_stand_ins_notes_of_reads`.
