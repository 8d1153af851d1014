"""A node is paused for 30 ms, which it does not notice, and reads=1 objects are consumed at their
other copy meanwhile. It serves them again to a client that comes before word of those reads, which
a proxy makes sure of. --control has the client come second.
"""

# marks: cores=2

import threading
import time

from tests.bugs import rig

WORD_OF_READS = 6, 20, 27, 32  # A Release, a Count, a CopyRemove or a CopyCount.


def hold_up(data):
    if len(data) > 4 and data[4] in WORD_OF_READS:
        heard.wait(0.3)


listen, heard = rig.free_address(), threading.Event()
proxy = rig.Proxy(listen)
behind_proxy = {"listen": listen, "advertise": proxy.address}
cluster = rig.Cluster(2, 32, each=lambda i: behind_proxy if i else {}, **rig.LEAN)
first, second = cluster.client_on(0, transport="tcp"), cluster.client_on(1, transport="tcp")
proxy.on_request = hold_up
for turn in range(4):
    rollouts = {f"rollout/{turn}/{i}": b"rollout" for i in range(200)}
    cluster.c.put_many(rollouts, reads=1)
    second.contains_many([*rollouts])
    heard.clear()
    cluster.nodes[1].pause()
    threading.Timer(0.03, cluster.nodes[1].resume).start()
    once = rig.tally(first, rollouts)["right"]
    time.sleep(0.03)
    if rig.CONTROL:
        heard.set()
        time.sleep(1)
    again = rig.tally(second, dict.fromkeys(rollouts))["came back"]
    heard.set()
    if again:
        break
rig.verdict(again, f"{again} of {once} consumed objects were delivered again")
