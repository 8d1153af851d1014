"""Two members of five return, and the other three are paused as the edit that admits them leaves.
The two take writes, and crash as etcd loses its data. The three put their map back without them,
and count no loss. --control: they are not paused.
"""

# marks: cores=2

import threading
import time

from tests.bugs import rig

etcd = rig.Etcd()
route = rig.Proxy(etcd.url)
k = rig.Cluster(
    5,
    16,
    etcd=etcd,
    each=lambda i: {"etcd": f"http://{route.address}"},
    rejoin_wait="10m",
    **rig.LEAN,
)
staying, returning = k.nodes[:3], k.nodes[3:]
key = f"{k.tags()(3, 4)}key"
k.c.put(key, b"old", keep=True)
k.stop()
for node in [node.start(wait=False) for node in staying]:
    node.await_ready()
rig.until(lambda: k.view()["epoch"] == (time.sleep(2) or k.view()["epoch"]), 40, "a map at rest")
paused = threading.Event()


def pause_at_the_edit(data):
    """An edit names the head twice, to compare it and to write it. A poll names the log's end."""
    if data.count(b"/map/head") > 1 and b"/map/log0" not in data and not paused.is_set():
        for node in staying:
            node.pause()
        paused.set()


if not rig.CONTROL:
    route.on_request = pause_at_the_edit
for node in returning:
    node.start(wait=False, etcd=etcd.url)
if not rig.CONTROL and not paused.wait(20):
    rig.missed_moment("no edit was seen")
returning[0].client(timeout=40).put(key, b"new", keep=True)
etcd.kill()
for node in returning:
    node.kill()
etcd.empty()
for node in staying:
    node.resume()
put_back = rig.until(lambda: etcd.ctl("get", "/leasehold/default/map/head").stdout, 10)
if put_back and not k.until(lambda view: view["lost_partitions"], 3):
    rig.verdict(True, "a map from before their write was put back, and no loss was counted")
for node in returning:
    node.start(wait=False)
k.settle()
read = k.client().get(key)
rig.verdict(read != b"new", f"the three waited for the two, and the key reads as {read}")
