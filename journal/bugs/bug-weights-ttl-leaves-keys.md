# Weights with a `ttl` left three kept keys

**Found by** a model that checked the changed tests.

**How it showed.** The manifest, slot and verdict outlasted the `ttl`, with under 300 bytes. 0.2.0 left none.

**Cause.** It was the price of [keeping a loser's `ttl` off the name](bug-weights-losers-ttl-ends-the-winner.md).

**Fix.** The manifest has the `ttl` again. Whoever finds a loser's manifest on the name, the loser included, puts `NAME/.named`, and readers
look there if the name is missing. If nobody has seen it, the loser's outcome is still in doubt, and it counts as having won and ended.
A publisher gives its slot and verdict the `ttl` once no other set is left.

**Tests.** `Weights.NoKeyOutlastsTheTtl`, `Weights.AReaderKeepsTheNameFromTheTtlOfALoserThatDied` and `weights/ttl_leaves_three_kept_keys`.

**Cost.** One more lookup for a name that is missing, and a listing and two puts for a publish with a `ttl`. After publishers have overlapped
or failed, the slot and verdict may stay until the next publish, and `NAME/.named` until `remove`.

**Not chosen.** A `ttl` only on a manifest that is put with `if_absent` is simpler, but leaves the keys of any name that is published twice.
