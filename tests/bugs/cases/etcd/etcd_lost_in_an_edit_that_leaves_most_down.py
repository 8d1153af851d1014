"""One node of three is down, and a second is paused. etcd is lost before it has the edit that takes
that one out too, and it resumes. Looks for gets that go on failing, though the two reach each other
and have both copies. --control: the first node stays up.
"""

# marks: open, racing

import threading
import time

from tests.bugs import rig

etcd = rig.Etcd()
proxy = rig.Proxy(etcd.url)
etcd.url = f"http://{proxy.address}"
cluster = rig.Cluster(3, 32, etcd=etcd, rejoin_wait="10m", **rig.LEAN)
editor, paused, down = sorted(
    cluster.nodes, key=lambda node: "now edits the cluster's map" not in node.logged()
)
tag = cluster.tags()(*map(cluster.nodes.index, (editor, paused)))
stored = rig.keep_all(cluster.client(timeout=60), [f"{tag}{i}" for i in range(10)], 100)
if not rig.CONTROL:
    down.kill()
    rig.until(lambda: not all(each["up"] for each in cluster.view()["members"]), 60, "the failover")
lost = threading.Event()


def is_quiet():
    epoch = cluster.view()["epoch"]
    time.sleep(2)
    return cluster.view()["epoch"] == epoch


def on_request(data):
    """Only an edit compares the head's revision, whose field has the tag "0"."""
    if b"/map/head0" in data:
        lost.set()
    return not lost.is_set()


rig.until(is_quiet, 60)
paused.pause()
proxy.on_request = on_request
if not lost.wait(60):
    rig.missed_moment("no edit was sent")
etcd.kill()
paused.resume()
time.sleep(5)  # What etcd last confirmed runs out.
client = editor.client(timeout=2)
went_on = rig.until(lambda: [*rig.tally(client, stored)] == ["right"], 60 if rig.CONTROL else 10)
counts = rig.tally(client, stored)
rig.allow_only(counts, "right", "Unavailable")
rig.verdict(not went_on, str(dict(counts)))
