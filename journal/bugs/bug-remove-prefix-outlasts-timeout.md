# `remove_prefix` and `list` took many times their `timeout` beside a silent node

**Found by** earlier models (22.8 s for 6 s), and shown by a model tester.

**Cause.** Each group of 256 partitions waited a whole `timeout` for the silent node. Its other partitions then counted as progress, which earned the next group a new one.

**Fix.** A survey passes over a node after a quarter of the `timeout`, or 1 s, and does not ask it again until all else is done. Then it waits for it once.

**Test.** `clients/remove_prefix_outlasts_timeout`: 3.5 s for a `timeout` of 2 s, which is one `timeout` after the last progress. It ran past 8 s before.

**Cost.** A node that takes over 1 s to answer a survey is asked twice.

## A pair that lists its keys and cannot remove them

The first remove that timed out ended the call, with the sound partitions' keys in place. It now fails only its own page, and its chain is passed over until all else is done.
The case is `recorded/remove_prefix_waits_before_it_clears_sound_partitions`.

**Not fixed.** The sound partitions may still be cleared one `timeout` late, as `recorded/remove_prefix_clears_sound_partitions_a_timeout_late` shows. Neither of these ways was built:

| Way out | Why not |
|---|---|
| Give a remove a shorter time at first | It would be left in doubt, and the count with it |
| Once a batch is 1 s late, clear each head's partitions beside it | A cluster that is merely slow would get its removes twice, and items of parts would be counted twice |

## A slow merge

A call with a `timeout` of 5 s took 38 to 65 s. Each partition whose merge ended was progress, and earned the rest a new `timeout`.
The call now waits one `timeout` in all for such partitions. That alone failed in 6 runs of 8, since the batch of range tombstones waited in the same way. Each of those now gets four attempts at a time.
The case is `cluster/remove_prefix_outlasts_its_timeout_in_a_merge`. Such a call now ends in `Unavailable`, where it had succeeded late.
