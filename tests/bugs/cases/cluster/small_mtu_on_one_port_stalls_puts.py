"""One node's port loses the large packets from or to its peers, as with a small MTU. Its pings
pass, so it is let back in again and again, and stalls puts each time. --control: none is lost.
"""

import subprocess
import time

from tests.bugs import rig

rig.needs_root()
GROUP = 4711
subprocess.run(["ip", "link", "set", "lo", "mtu", "9000"], check=True)
k = rig.Cluster(4, 64, each=lambda i: {"group": GROUP + (i > 0)}, **rig.LEAN)
broken, peers = k.nodes[0], ",".join(node.port for node in k.nodes[1:])
if not rig.CONTROL:
    rig.nft(f"""table inet port {{
        chain out {{
            type filter hook output priority 0
            meta skgid {GROUP} tcp dport {{ {peers} }} ct mark set 1
            meta skgid {GROUP + 1} tcp dport {broken.port} ct mark set 1
        }}
        chain in {{
            type filter hook input priority 0
            ct mark 1 meta length > 1500 drop
        }}
    }}""")
client, names = k.client(timeout=2), (f"k{i}" for i in range(10**9))


def down_after_a_put():
    client.put_many({next(names): bytes(size) for size in (10, 27_000) * 4}, return_exceptions=True)
    time.sleep(0.02)
    members = k.nodes[1].stats()["cluster"]["members"]
    return [member["address"] for member in members if not member["up"]]


wanted = [] if rig.CONTROL else [broken.address]
taken_out = rig.until(lambda: down_after_a_put() == wanted, 90)
let_back = rig.until(lambda: not set(wanted) <= set(down_after_a_put()), 15)
rig.nft("flush ruleset")
healed = k.settles(90)
rig.verdict(
    not taken_out or let_back or not healed,
    f"taken out: {bool(taken_out)}; let back: {bool(let_back)}; back once mended: {bool(healed)}",
)
