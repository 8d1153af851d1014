# Saves mistook which keys belong to weights

**Found by** a model tester.

**How it showed.** A load left out keys and parts named like `x/.after/1`. It restored a meeting of ranks, which failed the next publish. A save of `policy/` had the bytes of the weights `policy`, but not their manifest.

**Cause.** Records were known by a piece of their keys alone, and meetings not at all.

**Fix.** A name has weights only if one of its slots decodes. A publisher's keys must be kept, have a `ttl` and have the right name and value, and a load leaves them out. The first fix went by names alone, and a tester lost `env/.call/search` to it: see the case `save_drops_keys_that_look_like_a_publishers`. A save that would split weights is refused.

**Tests.** The cases `load_takes_keys_for_records_of_weights`, `rollback_restores_a_meeting_of_ranks` and `save_of_a_weights_folder_lacks_the_weights`.

**Cost.** None.
