"""One node of five is down, so each other has some last copies. Two of those then cannot reach each
other. Looks for puts that still fail 20 s later. --control: no node is down.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(5, 16, rejoin_wait="10m", each=lambda i: {"group": 5000 + i}, **rig.LEAN)
client, keys = cluster.client(timeout=2), [f"k/{i}" for i in range(200)]
if not rig.CONTROL:
    cluster.nodes[4].kill()
rig.until(lambda: rig.fill(client, keys, b"x") == 0, 40, "puts before the cut")
rules = "".join(
    f"meta skgid {5000 + a} tcp dport {cluster.nodes[3 - a].port} drop;" for a in (1, 2)
)
rig.nft(f"table inet cut {{ chain out {{ type filter hook output priority 0; {rules} }}; }}")
end = time.monotonic() + (60 if rig.CONTROL else 20)
while True:
    counts = rig.tally_results(client.put_many(dict.fromkeys(keys, b"x"), return_exceptions=True))
    if set(counts) == {"ok"} or time.monotonic() > end:
        rig.verdict(set(counts) != {"ok"}, f"{dict(counts)}; {cluster.brief()}")
