"""A head is cut from its peers, and gives a taker items of which no copy hears. It is then killed,
and a second taker gets the same items. --control: no cut.
--late: what the head has sent arrives once it closes the link, which must not hide the items.
"""

import sys

from tests.bugs import rig

rig.needs_root()
cluster = rig.Cluster(3, 32, each=lambda i: {"group": 7000 + i}, **rig.FEW_THREADS)
head, *rest = cluster.nodes
first = cluster.client_on(0).queue("job/rollouts")
second = cluster.client_on(1).queue("job/rollouts")
for number in range(50):
    first.put(b"%d" % number)
sender = "meta skgid 7000" if "--late" in sys.argv else ""  # A closed socket has no group.
if not rig.CONTROL:
    rig.nft(
        f"""table ip cut {{ chain out {{ type filter hook output priority 0;
        meta skgid {{ 0, 7001, 7002 }} accept
        {sender} tcp dport {{ {", ".join(node.port for node in rest)} }} drop
        }}; }}"""
    )
held = first.take(50, at_least=50, wait=60)
if len(held) != 50:
    rig.verdict(True, f"the cut left {50 - len(held)} of 50 items out of reach for 60 s")
head.kill()
stolen = second.take(50, at_least=50, wait=4)
rig.verdict(stolen, f"a second taker got {len(stolen)} of the 50 items that a live one holds")
