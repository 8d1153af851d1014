# A load left a later value that only a tail had

**Found by** a model tester.

**How it showed.** The head had evicted the keys. The load found the prefix empty, and all 20 keys then read as the later value.

**Cause.** Only heads were asked whether the prefix was empty.

**Fix.** Every copy that answers reads is asked.

**Tests.** The case `load_leaves_a_newer_value_from_the_tail`.

**Cost.** None.
