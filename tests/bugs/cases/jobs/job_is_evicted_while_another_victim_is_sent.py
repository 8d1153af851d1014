"""Repair is sending a full node's only plain object of no job. Looks for a put to evict the objects
of a job within its limit. --control lets that one arrive first.
"""

import threading
import time

from tests.bugs import rig

KiB, DELAY = 1024, 0.2
is_being_sent, proxies = threading.Event(), []


def delay_the_victim(data):
    if b"{g}/victim" in data and not is_being_sent.is_set():
        is_being_sent.set()
        time.sleep(DELAY)


def roomy_and_relayed(number):
    if number == 0:
        return {}
    proxies.append(rig.Proxy(listen := rig.free_address()))
    return {"listen": listen, "advertise": proxies[0].address, "memory": "64MiB", "segment": "none"}


cluster = rig.Cluster(2, 32, each=roomy_and_relayed, suspect_after="3s", **rig.LEAN)
c, (full, other) = cluster.client(transport="tcp"), cluster.nodes
c.create_job("job/", limit=4 * rig.MiB)
c.put_many({f"job/{n}": bytes(4 * KiB) for n in range(200)})
c.put("{g}/victim", bytes(160 * KiB))
for n in range((full.stats()["free_bytes"] - 32 * KiB) // (32 * KiB)):
    c.put(f"kept/{n}", bytes(32 * KiB), keep=True)

proxies[0].on_request = delay_the_victim
other.stop()
other.start(wait=False)
if not is_being_sent.wait(30):
    rig.missed_moment("the victim was not sent")
began = time.monotonic()
if rig.CONTROL:
    cluster.settle()
c.put("{g}/new", bytes(128 * KiB))
waited, left = time.monotonic() - began, full.stats()["jobs"][0]["objects"]
# On a busy machine the victim may be away for longer than a put waits for it.
rig.verdict(left < 200 and waited < 0.5, f"{left} of 200 are left after {waited:.2f} s")
