"""A node is paused for about a second and a half. reads=1 objects that are consumed at their other
copy meanwhile are delivered again, seconds after the cluster is whole. --control leaves out the
pauses.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(4, 64, **rig.LEAN)
nodes = cluster.nodes


def client():
    return cluster.client(transport="tcp")


twice = reads = 0
for turn, length in enumerate([1.0, 1.2, 1.3, 1.4, 1.5, 1.7]):
    reader, node = client(), nodes[turn % 4]
    keys = [f"rollout/{turn}/{i}" for i in range(3000)]
    reader.put_many({k: rig.padded(k, 100) for k in keys}, reads=1)
    epoch, began, read_at = cluster.view()["epoch"], time.time(), {}
    if not rig.CONTROL:
        node.pause()
    for key in keys:
        if time.time() - began > length - 0.05:
            break
        if reader.get(key) is None:
            rig.setup_failed("an unread object is missing")
        read_at[key] = time.time() - began
        time.sleep(0.002)
    time.sleep(max(0, began + length - time.time()))
    node.resume()
    time.sleep(3)
    whole = cluster.settle()
    again = [
        k
        for k, got in zip(read_at, client().get_many(list(read_at)), strict=False)
        if got is not None
    ]
    rig.say(
        f"pause of {length} s, {whole['epoch'] - epoch} edits: "
        f"{len(again)} of {len(read_at)} delivered again",
        f"(first read {read_at[again[0]]:.2f} to {read_at[again[-1]]:.2f} s into it)"
        if again
        else "",
    )
    twice, reads = twice + len(again), reads + len(read_at)
rig.verdict(twice, f"{twice} of {reads} consumed reads=1 objects were delivered a second time")
