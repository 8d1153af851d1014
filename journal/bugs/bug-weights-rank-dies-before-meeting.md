# Ranks waited for `timeout` for one that had died before they met

**Found by** a model's reading of the promise that the others raise within 20 s.

**How it showed.** A rank died while it waited in `publish`. One that came later waited for 120 s.

**Cause.** The dead rank's heartbeat was under an id that nobody had learnt.

**Fix.** Each rank leaves its id and step under `NAME/.came/RUN/RANK`. One that has waited for 20 s looks there for those that it lacks.

**Test.** `test_a_rank_that_dies_before_the_other_has_come_is_missed`.

**Cost.** One more put for each rank.

**What remains.** A rank that dies outside `publish` looks like a slow one, and is a missed step. So is a rank of a process group that has never met
the others, since its key may be from an earlier run on the same store.
