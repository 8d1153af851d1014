# `queue take --peek` set sound items aside

**Found by** a model tester.

**How it showed.** A job had `max_deliveries=100`, and 50 items with 12 deliveries. One peek set them all aside.

**Cause.** Each take imposes its limit, and the command sent the default.

**Fix.** The command's takes leave a delivered item its limit.

**Test.** The case `peek_sets_a_sound_item_aside`.

**Cost.** None.
