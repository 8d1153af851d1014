"""A node is paused, and reads=1 objects are consumed at their other copy meanwhile. As it wakes,
and before it has heard of those reads, it serves them to another client. A proxy makes sure that
the client comes first, by 0.1 s. --control has the client come second.
"""

# marks: cores=2

import threading
import time

from tests.bugs import rig

WORD_OF_READS = 20, 27, 32  # A Count, a CopyRemove or a CopyCount.


def behind_proxy(number):
    if number != 1:
        return {}
    return {"listen": listen, "advertise": proxy.address}


def hold_up(data):
    if len(data) > 4 and data[4] in WORD_OF_READS:
        heard.wait()


listen, heard = rig.free_address(), threading.Event()
proxy = rig.Proxy(listen)
cluster = rig.Cluster(3, 64, each=behind_proxy, **rig.LEAN)
rollouts = {f"rollout/{i}": b"rollout" for i in range(300)}
cluster.c.put_many(rollouts, reads=1)
first, second = cluster.client_on(0, transport="tcp"), cluster.client_on(1, transport="tcp")
second.contains_many([*rollouts])
proxy.on_request = hold_up

cluster.nodes[1].pause()
once = rig.tally(first, rollouts)["right"]
time.sleep(0.12)
cluster.nodes[1].resume()
threading.Timer(0.1, heard.set).start()
time.sleep(0.5 if rig.CONTROL else 0)
again = rig.tally(second, dict.fromkeys(rollouts))["came back"]
rig.verdict(again, f"{again} of {once} consumed objects were delivered again")
