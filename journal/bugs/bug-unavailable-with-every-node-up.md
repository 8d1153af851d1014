# `partitions_unavailable` was in the thousands while every key could be read

**Found by** a model tester of the operator's tools. Its alert advises `forget`.

**Cause.** A node with no map reported all 4,096, and any layer counted though its holder was up.

**Fix.** A node with no map reports none, and a layer counts only while all its holders are down.

**Test.** `Safety.ALayerWhoseHolderIsUpIsNotUnavailable`. The fix costs nothing.
