"""A node restarts behind a firewall that lets only itself reach its address. It pings itself there,
takes that for a peer's call, and never says why it is of no use.

--control has no firewall.
"""

from tests.bugs import rig

CAUSE = "no other member has reached this node"

rig.needs_root()
cluster = rig.Cluster(3, 16, each=lambda i: {"group": 5001 if i else 5000}, **rig.LEAN)
node = cluster.nodes[0]
node.stop()
if not rig.CONTROL:
    rule = f"meta skgid 5001 tcp dport {node.port} drop"
    rig.nft(f"table inet t {{ chain o {{ type filter hook output priority 0; {rule}; }}; }}")
node.start(wait=False)
rig.until(lambda: CAUSE in node.logged() or node.is_ready(0), 20)
outcome = {"ready": node.is_ready(0), "says why not": CAUSE in node.logged()}
rig.nft("flush ruleset")
node.await_ready()
rig.verdict([*outcome.values()] != [rig.CONTROL, not rig.CONTROL], outcome)
