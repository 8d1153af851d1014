# Weights with a `ttl` leave three kept keys

**Found by** a model that checked the changed tests.

**How it showed.** The manifest, slot and verdict outlast the `ttl`, with under 300 bytes. 0.2.0 left none.

**Cause.** It is the price of [keeping a loser's `ttl` off the name](bug-weights-losers-ttl-ends-the-winner.md).

**Open.** Not tried.

**Test.** `weights/ttl_leaves_three_kept_keys` in `tests/bugs`, which is expected to fail.
