# A short wait was empty beside a ready item

**Found by** a model tester.

**How it showed.** `take(wait=0.1)` was empty, while another node had an item whose put had been slow.

**Cause.** That node holds its offer back for its own takers, and the client took 100 ms of silence to mean that there was nothing.

**Fix.** A node that holds an offer back tells those that want items. A taker whose wait ends meanwhile then asks every node. Asking at the end of every wait would cost each idle taker a request to every node.

**Test.** The case `short_wait_is_empty_beside_a_slowly_put_item`.

**Cost.** One notice for each node with waiting takers, each time that an offer is held.
