# Items that move lose their place in the order

**Found by** the recorder.

**How it showed.** After a drain, takes passed over items for others of a third of their age.

**Cause.** An item's age is only in its copies' memory. A repair or a restart starts it again.

**Fix.** None has been tried. A fill could carry the age, as a load does.

**Test.** The case `moved_items_lose_their_place_in_the_order`, which is expected to fail.
