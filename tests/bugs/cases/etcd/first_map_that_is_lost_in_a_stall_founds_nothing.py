"""etcd stalls for 5 s just as the first map is sent, and never gets it. The nodes then wait for
ever. --control: etcd does not stall.
"""

# marks: attempts=8

import signal
import threading
import time

from tests.bugs import rig

etcd, stalled = rig.Etcd(), threading.Event()
route = rig.Proxy(etcd.url)


def stall_at_the_first_map(data):
    if data.count(b"/map/head") < 2 or b"/map/log0" in data or stalled.is_set():
        return True
    rig.pause(etcd.process.pid)
    stalled.set()
    return False


if not rig.CONTROL:
    route.on_request = stall_at_the_first_map
nodes = [rig.Node(8, wait=False, etcd=f"http://{route.address}", **rig.LEAN) for _ in range(2)]
init = rig.spawn(rig.BINARY, "init", "--wait", f"--etcd={etcd.url}")
if not rig.CONTROL:
    rig.until(lambda: stalled.is_set() or init.poll() == 0, 60, "the first map")
    if not stalled.is_set():
        rig.missed_moment("the first map passed the relay unseen")
    time.sleep(5)
    etcd.process.send_signal(signal.SIGCONT)
founded = all(node.is_ready(30) for node in nodes) and init.wait(60) == 0
rig.verdict(not founded, f"the cluster was founded: {founded}")
