# A put that waited at both copies kept losing the first's room

**Found by** a model tester of the fix for [the emptied copy](bug-waiting-put-emptied-its-other-copy.md), which brought it in. It was never released.

**How it showed.** With no fault, a put that each copy could serve in 5.5 s was `Full` after 30 s. `295c2d8` stores it in 11 s.

**Cause.** It gave the first copy's room back at the second's first reminder, and again at later ones. Once the second had served it, the
first was full again, so it gave up that room too and began anew.

**Fix.** Only room that came before the put met any full copy is given back for a wait. Room that it has waited for is kept.

**Tests.** `LargePuts.KeepTheRoomThatTheyHaveWaitedForWhileTheyWaitAtTheOtherCopy`, and
`tests/bugs/cases/store/waiting_put_loses_its_room_at_the_first_copy.py`.

**Cost.** A put that has waited at one copy holds that room for as long as it waits at the next, even if it is refused in the end, as in
`295c2d8`. If an earlier member fills while the put waits at a later one, it still queues at both again, once.

**Ruled out,** by reasoning alone: holding for longer before giving back. Any such limit fails some put that both copies could have served within its `wait`.
