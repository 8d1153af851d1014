# Writers that disagreed about `copies` split an item

**Found by** a model that listed the manual's exceptions.

**How it showed.** Both puts gave `True`, and the two halves stayed unfinished in different partitions.

**Cause.** A queue's options are stored nowhere, and an item's partition follows from its name and its number of copies.

**Fix.** A head refuses a part while it has unfinished items of the other kind, and each client asks all nodes once. Neither happens unless the cluster has values with one copy.

**Tests.** `test_writers_of_parts_may_not_disagree_about_copies`.

**Cost.** One question to each node, for each client that puts parts under such a prefix.
