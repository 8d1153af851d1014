"""A crashed reader's `reads=1` objects of one group stay unevictable for seconds past TTL plus
skew.

A reader leases 400,000 of them, and is killed. The TTL is 10 s, and the skew bound 1 s. A put that
needs all their memory waits. --control uses keys of no group.
"""

import time

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

TTL, SKEW, OBJECTS, SIZE = 10, 1, 400_000, 16
KEYS = [f"{'run' if rig.CONTROL else '{run}'}/{number}" for number in range(OBJECTS)]


def reader(address):
    client = lh.Client(address)
    leases = client.lease_many(KEYS)
    client.contains("anything")
    rig.say("ready", len(leases))
    time.sleep(100)


def main():
    node = rig.Node(1024, lease_ttl=f"{TTL}s", max_clock_skew=f"{SKEW}s", **rig.FEW_THREADS)
    client = node.client()
    client.put("kept", bytes(1024 * MiB - OBJECTS * SIZE), keep=True)
    if rig.fill(client, KEYS, bytes(SIZE), reads=1):
        rig.setup_failed("the objects did not fit")
    process = rig.role("reader", node.address)
    rig.ready(process)
    process.kill()
    killed = time.monotonic()
    try:
        client.put("next", bytes(OBJECTS * SIZE), wait=40)
    except lh.Full as error:
        return False, f"40 s after the kill: {error}"
    waited = time.monotonic() - killed
    return waited < TTL + SKEW + 1, f"the memory served a put {waited:.1f} s after the kill"


rig.run(main, {"reader": reader})
