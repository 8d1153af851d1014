# A node that returned waited behind another's stand-in

**Found by** a model tester, on real processes.

**How it showed.** With three copies in racks, a restarted node never got back in sync behind a full stand-in. With room, the stand-in was filled for nothing, and evicted all that it had.

**Cause.** Only the first joiner is filled, and racks let a holder relieve only its own stand-in.

**Fix.** The joiner with the oldest complete copy goes first, and the others join again behind it.

**Tests.** `restarted_copy_waits_behind_a_full_stand_in` and `first_of_two_to_return_has_a_stand_in_filled`.

**Cost.** A stand-in that is overtaken checks what it has again.
