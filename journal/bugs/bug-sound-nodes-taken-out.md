# A cut had the sound nodes taken out

**Found by** a model tester, on real processes.

**How it showed.** A cut rack had three of four sound nodes taken out, and a hung tail the middle copy. A last complete copy went for two cut links. A sound node that was out waited for the cut one. A node with an old secret stayed in.

**Cause.** The editor ranked nodes by a few complaints and by pings of one neighbour, left out the nodes that were out already, and never looked at a choice again.

**Fix.** Nodes in trouble ping every member. The editor covers the graph of cut links greedily, spares last copies, and takes out a node that keeps a better one out. See [the options](../cluster/choosing-whom-to-take-out.md).

**Tests.** `cut_rack_has_the_sound_nodes_taken_out`, `hung_tail_has_the_middle_copy_taken_out`, `last_complete_copy_is_taken_out`, `node_that_is_out_waits_for_the_cut_one`, `node_that_missed_the_new_secret_is_ready`, and `src/control/planner/cuts_test.cc`.

**Cost.** Up to 40 pings a second from each node while a cut lasts. Puts to a last copy that is cut from many peers now wait for the cut to end.
