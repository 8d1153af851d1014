"""Two machines run two nodes each, 55% full of kept objects. The drain of one node is accepted,
since the three others have room between them. But all of its copies must go to its one neighbour,
which fills, and the drain never ends. --control: four machines.
"""

import subprocess

from tests.bugs import rig

k = rig.Cluster(4, 64, hosts="ABCD" if rig.CONTROL else "AABB", **rig.LEAN)
rig.keep_all(k.c, [f"k{i}" for i in range(int(128 * 64 * 0.55))], 16 * rig.KiB)
drain = rig.spawn(
    rig.BINARY, "drain", k.nodes[0].address, "--address", k.addresses, stdout=subprocess.DEVNULL
)
rig.until(lambda: drain.poll() is not None, 40)
rig.say("objects:", [s["objects"] for s in k.stats()])
more = {f"more{i}": bytes(16 * rig.KiB) for i in range(1000)}
puts = rig.tally_results(k.c.put_many(more, keep=True, return_exceptions=True))
rig.verdict(
    drain.poll() is None, f"drain's exit code after 40 s: {drain.poll()}, puts {puts}, {k.brief()}"
)
