# Saves are refused after a failed removal was repeated

**Open. Found by** a model tester. No data is lost.

**How it shows.** A `remove_prefix` reaches two nodes of six, and fails. Those two are down while it is repeated and the job is filled anew. Once they return, a save says that the prefix is only partly removed. A shorter prefix can be saved, and another removal or a load ends it.

**Cause.** Since [this fix](bug-removal-is-unknown-to-a-save-or-a-load.md), a save is refused if most of the nodes that a removal has reached recall it as unfinished. The other nodes recall the repeat, but the save cannot tell that it came later.

**Considered, and not built.** Counting against all members again would let the first removal's fragment replace a good save. Comparing the epochs of the two locks would too, if a node with a stale map dated a later removal too early. Nodes also forget a whole removal at a restart. A fix needs an order of removals that all nodes agree on.

**Case.** `save/removal_that_reached_two_nodes_refuses_later_saves`
