"""One node of three is down. A client that only looks up missing keys writes over those keys in
its own request ring while the node reads them. The node stores a tombstone whose key does not
match its hash. It exits with MEMORY DAMAGED, and never starts on that segment again.
--control: the client sends both sets of keys in turn, and writes over nothing.
"""

import contextlib
import struct
import time

from tests.bugs import rig
from tests.bugs.rig import raw

from ._rings import Rings, frame


def lookups(name):
    rest = bytes(struct.calcsize("<I?QQQ?Q"))
    return b"".join(frame(raw.LOOKUP, raw.text(b"%s/%03d" % (name, i)) + rest) for i in range(128))


cluster = rig.Cluster(3, 64, **rig.FEW_THREADS)
stored = rig.keep_all(cluster.c, [f"kept/{i}" for i in range(3000)], 200)
node, lost = cluster.nodes[:2]
lost.lose()
cluster.until(lambda view: view["copies_missing"])
time.sleep(1)
rings = Rings(node.address)
with contextlib.suppress(OSError):
    for turn in range(200):
        one, other = lookups(b"a%03d" % turn), lookups(b"b%03d" % turn)
        position = rings.publish(one + other if rig.CONTROL else one)
        while not rings.is_read() and node.running:
            one, other = other, one
            if not rig.CONTROL:
                rings.place(position, one)
        time.sleep(0.002)
rig.until(lambda: list(cluster.client(timeout=2).scan("kept/")), 3)
exit_code = node.process.poll()
rig.say(f"exit code {exit_code}: {node.tail(1)}")
if node.running:
    node.stop()
node.start(wait=False)
lost.start(wait=False)
started = node.is_ready(20)
rig.say(node.tail(1))
counts = rig.tally(cluster.client(timeout=3), stored)
rig.verdict(
    exit_code is not None or not started or counts["right"] != len(stored),
    f"the node's exit code: {exit_code}; it starts again: {started}; kept keys: {dict(counts)}",
)
