# A save had counts of deliveries from after its instant

**Found by** a model tester.

**How it showed.** 50 items that were ready at the instant were saved as set aside.

**Cause.** Counts were read as the save reached each item, and changes to them were not noted.

**Fix.** Takes are held with the writes, and a head copies its items' states at the cut.

**Tests.** The case `save_has_deliveries_from_after_its_instant`.

**Cost.** The cut passes over the prefix's items, and a snapshot takes 24 bytes for each.
