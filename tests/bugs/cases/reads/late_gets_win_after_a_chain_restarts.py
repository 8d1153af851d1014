"""A reader's batch has copied reads=1 values, and a rival then gets them all. The nodes are killed
with the reader's counts unread in their sockets, and start again at once on their segments. Looks
for the batch returning those values too, after an outage of about a second. --control restarts one
node.
"""

import threading
import time

from tests.bugs import rig

KEYS = [f"rollout/{i}" for i in range(40)]
cluster = rig.Cluster(3, 32, **rig.LEAN)
reader, rival = cluster.client(), cluster.client()
rival.put_many(dict.fromkeys(KEYS, b"rollout"), reads=1)
restarting = cluster.nodes[:1] if rig.CONTROL else cluster.nodes
of_rival = []


def restart():
    for node in restarting:
        node.kill()
    for node in restarting:
        node.start(wait=False)


def decode(value):
    if not of_rival:
        of_rival.extend(rival.get_many(KEYS))
        for node in restarting:
            node.pause()
        threading.Timer(0.1, restart).start()
    return value


began = time.monotonic()
got = reader.get_many(KEYS, decode=decode, return_exceptions=True)
twice = sum(one == other == b"rollout" for one, other in zip(got, of_rival, strict=True))
rig.verdict(twice, f"{twice} of {len(KEYS)} reached both, in {time.monotonic() - began:.1f} s")
