"""Three of four nodes cannot reach each other, and all reach the fourth. Looks for puts that still
fail 25 s later. --control cuts only two of the three links.
"""

import threading
import time

from tests.bugs import rig

cluster = rig.Cluster(4, 16, rejoin_wait="3s", each=lambda i: {"group": 5000 + i}, **rig.LEAN)
items = {f"k/{i}": b"x" for i in range(200)}


def put_all(c):
    return rig.tally_results(c.put_many(items, return_exceptions=True, keep=True))


def write():
    c = cluster.client(timeout=1)
    while put_all(c):
        time.sleep(0.1)


threading.Thread(target=write, daemon=True).start()
links = [(1, 2), (2, 1), (1, 3)] + [(2, 3)] * (not rig.CONTROL)
rules = "".join(f"meta skgid {5000 + a} tcp dport {cluster.nodes[b].port} drop;" for a, b in links)
rig.nft(f"table inet cut {{ chain out {{ type filter hook output priority 0; {rules} }}; }}")
time.sleep(25)
counts = put_all(cluster.client(timeout=5))
rig.verdict(set(counts) != {"ok"}, f"{dict(counts)}; {cluster.brief()}")
