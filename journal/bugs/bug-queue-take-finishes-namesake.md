# A waiting take gave cleared bytes, and finished the new item

**Found by** a model tester.

**How it showed.** A take held four items of parts while it waited for eight. The job cleared the queue and put the same names. The take returned the old values, and `done` removed the new items unread.

**Cause.** The take knew an item by its key, so it took the namesake for a second delivery and kept only its lease.

**Fix.** A seal with another version is another item. The take drops the old one and reads the new.

**Test.** The case `waiting_take_gives_cleared_bytes_and_finishes_the_new_item`.

**Cost.** None.
