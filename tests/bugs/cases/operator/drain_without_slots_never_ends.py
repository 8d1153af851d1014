"""Four nodes hold small kept objects in 70% of their slots, and under a third of their memory. A
drain is accepted, since its check counts only bytes, and never ends, since repair now stops at 90%
of the slots. --control: 55% of the slots.
"""

import subprocess

from tests.bugs import rig

SLOTS = 131072
k = rig.Cluster(4, 64, max_objects=SLOTS, **rig.LEAN)
count = int(SLOTS * 4 / 2 * (0.55 if rig.CONTROL else 0.70))
if rig.fill(k.c, (f"k{i}" for i in range(count)), bytes(8), keep=True):
    rig.setup_failed("puts were refused")
rig.say("objects:", [s["objects"] for s in k.stats()])
drain = rig.spawn(
    rig.BINARY, "drain", k.nodes[0].address, "--address", k.addresses, stdout=subprocess.DEVNULL
)
rig.until(lambda: drain.poll() is not None, 45)
rig.say("objects:", [s["objects"] for s in k.stats()])
rig.verdict(drain.poll() is None, f"drain's exit code after 45 s: {drain.poll()}, {k.brief()}")
