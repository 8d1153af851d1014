# A slot's lease expiry has no check

**Found by** reading the project's own notes on 0.2.0.

**How it showed.** One flipped bit, a restart and a fill overwrite an open view's bytes. A `ttl` is under the seal, and is not affected.

**Cause.** The field changes with every grant, and is outside the seal.

**Open.** Not tried. The node's state and the write logs did get checks.

**Test.** `store/one_bit_in_a_slots_expiry_spoils_an_open_view` in `tests/bugs`, which is expected to fail.
