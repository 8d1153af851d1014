# Puts that one node refused emptied a healthy one

**Found by** a model tester of the core.

**How it showed.** Puts that waited for a full node evicted all of their other copy's objects, held its memory for the whole wait, and got its
other puts refused. A refused put with no `wait` had evicted there too. And a put that waited at a stand-in stayed there after the stand-in had left its chain.

**Cause.** A client took real room on each copy in turn, and renewed it for as long as it waited at the next, by the map that it began with.

**Fix.** It first asks all the copies whether they have room, and waits at one that has none while it holds nothing. If it must wait at a second, it
[keeps the first's room](bug-waiting-put-lost-its-room.md), so that it is still served where both queues are long. It never waits while it holds room
on a later member. At each reminder it looks at the map.

**Tests.** `LargePuts.ThatEitherCopyRefusesEvictNothingOnTheOther`, `ThatWaitAtACopyWhichLeavesTheChainGoToItsSuccessor` and
`KeepTheirPlaceOnAFullCopyAndHoldNothingOnTheOtherWhileTheyWait`.

**Cost.** One more round trip for each put that reserves, and one more field in `Reserve`. If the first copy fills while a put waits at the second, the put queues at both again.

**Ruled out.** Never holding room while waiting: where both copies are full, each would refuse just as the other had granted.
