# `queue take` to a bad path used deliveries

**Found by** a model tester of the operator's tools.

**How it showed.** After 10 tries the item was set aside, and the command said that none was ready.

**Cause.** It took the item before it opened the file.

**Fix.** It opens first, and hands back unread if the write fails, unless a reader left its pipe.

**Test.** `test_a_take_that_cannot_write_its_item_uses_no_delivery`.
