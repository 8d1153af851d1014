# A save that could not be read was replaced

**Found by** a model tester.

**How it showed.** With one descriptor to spare, a save of `b/` replaced a sound save of `a/`.

**Cause.** Any failure to open the folder's save counted as there being none.

**Fix.** Only `ENOENT` does. The check is made again just before the rename.

**Tests.** The case `save_short_of_descriptors_replaces_another_prefix`, and `test_a_save_that_cannot_be_read_is_not_replaced`.

**Cost.** A damaged save must be removed by hand.
