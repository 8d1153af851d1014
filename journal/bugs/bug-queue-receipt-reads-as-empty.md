# The key of a done item read as empty bytes

**Found by** a model tester.

**How it showed.** `get` gave `b""` and `contains` gave `True`, also after `remove_prefix`.

**Cause.** Only listings knew that a receipt is no value.

**Fix.** Lookups, watches and removes miss on it too.

**Test.** The case `key_of_a_done_item_reads_as_empty_bytes`, and `test_the_key_of_a_done_item_is_a_miss_to_every_call`.

**Cost.** None.
