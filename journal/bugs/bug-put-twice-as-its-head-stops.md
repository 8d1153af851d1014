# A put took effect twice as its head stopped

**Found by** a model tester.

**How it showed.** The last copy's connection was reset with the answer in it, and the head said farewell in the same turn. One `put(reads=1)` was read twice, with two versions.

**Cause.** A farewell refuses the unanswered writes that no other node could have answered. The closed connection had already taken away the sign that this one could.

**Fix.** A request remembers that it has had a twin.

**Test.** The case `put_takes_effect_twice_as_its_head_stops`.

**Cost.** None.
