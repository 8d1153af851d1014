"""A head leases items, tells its copies so, and is killed before its reply has reached the taker.
The items must not wait for that lease to end. --control: the reply arrives, and is handed back.
"""

# marks: cores=2

import threading
import time

from tests.bugs import rig
from tests.bugs.rig.network import Proxy, free_address

listen = free_address()
proxy = Proxy(listen)
behind_proxy = {"listen": listen, "advertise": proxy.address}
cluster = rig.Cluster(3, 32, each=lambda i: {} if i else behind_proxy, **rig.FEW_THREADS)
queue = cluster.client_on(0, transport="tcp").queue("job/rollouts")
for number in range(50):
    queue.put(b"%d" % number)
killed = threading.Event()


def on_reply(data):
    if b"/~queue/" not in data:
        return True
    time.sleep(0.3)
    cluster.nodes[0].kill()
    killed.set()
    return False


if rig.CONTROL:
    queue.take(50, at_least=50, wait=5).hand_back()
    cluster.nodes[0].kill()
else:
    proxy.on_reply = on_reply
got = len(queue.take(50, at_least=50, wait=12).values)
if not (rig.CONTROL or killed.is_set()):
    rig.setup_failed("no delivery passed the proxy")
rig.verdict(got < 50, f"{got} of 50 items came within 12 s, with a lease TTL of 30 s")
