# `unfinished` left out an item whose name had been used before

**Found by** the recorder.

**How it showed.** After a merge, `unfinished` was 2 of 6. No part was lost.

**Cause.** A returning copy still had an earlier item's seal when the parts of its namesake came. The mark that the item had been sealed
outlasted that seal and its parts.

**Fix.** The mark is the seal's version, and ends when only newer parts are left.

**Test.** `Assemblies.AnItemIsUnfinishedThoughItsNamesakeWasSealed`. The case `queue/reused_name_is_not_unfinished_after_a_merge` showed the bug in only one run of four.
