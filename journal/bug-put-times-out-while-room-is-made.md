# A put times out while its room is being made

**Found by** a model tester.

**How it showed.** With `timeout=2` it evicted over a million objects, and was `Unavailable`.

**Cause.** By reading: a node tells of its progress only at each quarter of `--stall-timeout`.

**Open.** Not tried.

**Test.** `store/put_times_out_while_its_room_is_made` in `tests/bugs`, which is expected to fail.
