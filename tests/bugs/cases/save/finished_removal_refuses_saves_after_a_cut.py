"""Two nodes of six, in different sets, are cut off during a remove_prefix, which succeeds. They
come back, and a new run fills the prefix. Looks for its save being refused. --control has no cut.
"""

import threading
import time

import leasehold
from tests.bugs import rig

rig.needs_root()
cluster = rig.Cluster(6, 128, each=lambda i: {"group": 5000 + i}, **rig.LEAN)
c, keys = cluster.client(transport="tcp", timeout=30), [f"job/{n}" for n in range(200_000)]
rig.fill(c, keys, b"x", keep=True)
cut = list({chain[-1] for chain in cluster.chains()} - {chain[0] for chain in cluster.chains()})[:2]
cut = cut or [next(iter(pair)) for pair in {frozenset(each) for each in cluster.chains()}][:2]
removed = []
(remover := threading.Thread(target=lambda: removed.append(c.remove_prefix("job/")))).start()
while all(cluster.c.contains(key) for key in keys[:50]):
    pass
rules = "".join(f"tcp dport {node.port} drop; meta skgid {node.group} drop; " for node in cut)
rig.nft(
    "table inet cut { chain out { type filter hook output priority 0; "
    f"{'' if rig.CONTROL else rules} }}; }}"
)
if removed:
    rig.missed_moment("the removal had ended")
remover.join()
if not removed:
    rig.setup_failed("the removal failed")
time.sleep(5)
rig.nft("delete table inet cut")
cluster.settle()
left = len(c.list("job/", 0, 1000).objects)
rig.keep_all(c, keys[:100], 100)
try:
    rig.verdict(False, f"saved {c.save('job/', rig.folder())}")
except leasehold.InvalidArgument as error:
    rig.verdict(True, f"the removal gave {removed[0]} and left {left}, but: {error}")
