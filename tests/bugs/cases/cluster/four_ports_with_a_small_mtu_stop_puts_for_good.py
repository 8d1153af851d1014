"""Four nodes of twelve, no two of them partners, lose the large packets from or to their peers, as
behind a switch with a small MTU. Nothing is overloaded. Looks for puts that go on failing, since
one of the four is never left out. --control loses no packet.
"""

# marks: open, racing, cores=2

import itertools
import subprocess
import time

from tests.bugs import rig

rig.needs_root()
subprocess.run(["ip", "link", "set", "lo", "mtu", "9000"], check=True)
k = rig.Cluster(12, 32, each=lambda i: {"group": 5000 + i}, **rig.LEAN)
pairs = sorted({tuple(sorted(map(k.nodes.index, chain))) for chain in k.chains()})
broken = [k.nodes[first] for first, _ in pairs[: 0 if rig.CONTROL else 4]]
marks = "\n".join(
    f"meta skgid {a.group} tcp dport {b.port} ct mark set 1"
    for a, b in itertools.permutations(k.nodes, 2)
    if a in broken or b in broken
)
rig.nft(f"""table inet port {{
    chain out {{
        type filter hook output priority 0
        {marks}
    }}
    chain in {{
        type filter hook input priority 0
        ct mark 1 meta length > 1500 drop
    }}
}}""")
client, names = k.client(timeout=2), (f"k{i}" for i in itertools.count())


def puts_go_on():
    for _ in range(10):
        values = {next(names): bytes(3000) for _ in range(50)}
        if any(isinstance(r, Exception) for r in client.put_many(values, return_exceptions=True)):
            return False
        time.sleep(0.2)
    return True


began = time.monotonic()
went_on = rig.until(puts_go_on, 60)
out = sum(not member["up"] for member in rig.until(k.view, 30)["members"])
rig.verdict(
    not went_on,
    f"after {time.monotonic() - began:.0f} s puts go on: {bool(went_on)}; {out} nodes are out",
)
