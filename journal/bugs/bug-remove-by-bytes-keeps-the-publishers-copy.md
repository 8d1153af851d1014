# `weights.remove` with a name in bytes kept the publisher's copy

**Found by** a model tester, by reading.

**How it showed.** The copy that deltas are made against stayed in the publisher's memory.

**Cause.** `publish` files it under the decoded name, and `remove` looked for the bytes.

**Fix.** Both decode the name in one function.

**Test.** `test_a_remove_frees_the_publishers_copy`.
