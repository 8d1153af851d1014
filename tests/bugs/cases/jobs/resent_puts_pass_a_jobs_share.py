"""A job has used its share of a node. The connections to that node are reset for a moment, as puts
come down a chain to it. Looks for more kept bytes there than the share. --control resets none.
"""

import threading

from tests.bugs import rig

k = rig.Cluster(3, 64, suspect_after="1m", **rig.FEW_THREADS)
k.c.create_job("job/", limit=6 << 20)
tag, value = k.tags(), bytes(20 << 10)


def flood(group):
    items = {f"job/{group}{i}": value for i in range(250)}
    k.c.put_many(items, keep=True, return_exceptions=True)


flood(tag(1, 2))
if not rig.CONTROL:
    rig.nft(
        "add table ip reset_; add chain ip reset_ f { type filter hook input priority 0; }; "
        f"add rule ip reset_ f tcp dport {k.nodes[1].port} tcp flags & (syn | rst) == 0 "
        "meta length > 2000 reject with tcp reset"
    )
    threading.Timer(0.2, rig.nft, ["delete table ip reset_"]).start()
flood(tag(0, 1))
[job] = next(s for s in k.stats() if s["address"] == k.nodes[1].address)["jobs"]
kept, share = job["kept_bytes"], job["share_bytes"]
rig.verdict(kept > share, f"the node keeps {kept} bytes of a job whose share is {share}")
