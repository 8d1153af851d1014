"""A restarted node is being given chains to head. etcd is lost while the edit that ends such a
handover is on its way. The heads cannot know that it was not stored. Looks for failed puts.
--control: etcd is lost once the cluster is at rest.
"""

# marks: cores=2

import threading
import time

from tests.bugs import rig

etcd = rig.Etcd()
proxy = rig.Proxy(etcd.url)
etcd.url = f"http://{proxy.address}"
cluster = rig.Cluster(3, 32, etcd=etcd, **rig.LEAN)
lost, epochs_at_rest = threading.Event(), set()


def on_request(data):
    """The first large edit of a whole map begins a handover, and the second ends it."""
    if not lost.is_set() and b"/map/head" in data and len(data) > 1000:
        view = cluster.view()
        if not view["copies_missing"]:
            epochs_at_rest.add(view["epoch"])
        if len(epochs_at_rest) == 2:
            lost.set()
    return not lost.is_set()


cluster.nodes[1].stop()
cluster.until(lambda view: view["copies_missing"])
if not rig.CONTROL:
    proxy.on_request = on_request
cluster.nodes[1].start(wait=False)
if rig.CONTROL:
    cluster.settle()
elif not lost.wait(15):
    rig.missed_moment("no handover was seen")
etcd.kill()
time.sleep(3)
items = dict.fromkeys((f"k{i}" for i in range(300)), b"x")
counts = rig.tally_results(cluster.client(timeout=3).put_many(items, return_exceptions=True))
rig.allow_only(counts, "ok", "Unavailable")
rig.verdict(counts["ok"] < len(items), f"puts 3 s after etcd was lost: {dict(counts)}")
