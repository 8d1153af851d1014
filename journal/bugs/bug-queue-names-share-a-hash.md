# Items whose names shared a hash were lost and mixed

**Found by** a model tester.

**How it showed.** Of 500 items with made-up names, 29 were never delivered, and 27 came with another's part.

**Cause.** A seal's id was XXH3 of the name, and its collisions are easy to make.

**Fix.** It is SipHash, and one bit in each part's key says so. Keys without the bit keep their old seal, so segments and saves open unchanged. The head puts a part in the form that its item was begun with, and honours receipts of both. Rewriting the old seals was rejected, since each copy and each save has its own counts of deliveries.

**Test.** The case `items_whose_names_share_a_hash_are_mixed`.

**Cost.** One more lookup for each put of a part. An earlier release cannot read the new parts as items.
