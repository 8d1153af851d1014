# A cut node comes back before a client has noticed that it was out

**Found by** a failed run of `clocks/cut_node_stays_in_after_peers_clocks_step`: puts went on after 10.3 s, against its limit of 8.

**How it showed.** In 24 runs, half with a clock step and half without, the map had the node down after 3.8 to 4.0 s. In two, both with a step, the client's
puts had not gone on when the node was let back 2 s later, and they waited until it was out again. With no step, 5 of 32 more runs did the same.

**Cause.** The node judged its own return by calls that it made. The cut stopped only calls to its port. A first guess, that the clock step
mattered, was wrong. The client was also up to 2.4 s late: it took the heads that waited for the cut node as suspects too, and kept asking the cut node for the map.

**Fix.** Each peer calls a shunned node back, and it returns only once all have. A client does not ask the same node for the map twice in vain.

**Tests.** `cluster/cut_node_is_let_back_while_still_cut`, which does not race, and `cluster/cut_node_comes_back_before_a_client_has_noticed`. The clock case
holds its puts to 8 s again; they had 14 s while this was open.

**Cost.** A node returns up to 0.5 s later after a cut.
