# A member's farewell kept the map from being put back

**How it showed.** In a seed of `simulate --etcd-losses`, etcd lost its data, a node stopped cleanly, and the rest restarted with no object left. They then waited for ever for "the nodes of another cluster".

**Cause.** Nodes that hold nothing give way to any registration that tells of objects. A farewell tells of those that its process once had, and only an editor erases it.

**Fix.** Their own cluster's farewells do not count. `AMembersFarewellDoesNotPassForAnotherClusterThatHasObjects` holds that.
