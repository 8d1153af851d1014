# Links between nodes shut clients out

**Found by** a model tester of the node's core.

**How it showed.** With `--threads 8 --max-connections 40` on three nodes, every client from the seventh on was refused, though it was the only one.

**Cause.** The clients' limit was compared with all connections, and peers' links never close.

**Fix.** Peers' links within their allowance are left out of the clients' count.

**Tests.** `Gate.LeavesClientsTheirConnectionsWhenPeersCameFirst`, and `tests/bugs/cases/cluster/peer_links_use_up_max_connections.py`.
