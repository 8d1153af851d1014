"""The map's editor gets no large packets from the other nodes. etcd is lost before it has the edit
that takes that node out, and the fault ends. Looks for puts that go on failing, though all nodes
reach each other. --control: another node has the fault.
"""

import threading

from tests.bugs import rig

rig.needs_root()
etcd = rig.Etcd()
proxy = rig.Proxy(etcd.url)
etcd.url = f"http://{proxy.address}"
cluster = rig.Cluster(3, 32, etcd=etcd, suspect_after="1m", group=5000, **rig.LEAN)
client, keys = cluster.client(timeout=2, transport="tcp"), [f"k{i}" for i in range(100)]
lost = threading.Event()


def editor():
    seated = [node for node in cluster.nodes if "now edits the cluster's map" in node.logged()]
    return seated[0] if len(seated) == 1 else rig.missed_moment("the editor has changed")


def on_request(data):
    """Only an edit compares the head's revision, whose field has the tag "0"."""
    if b"/map/head0" in data:
        lost.set()
    return not lost.is_set()


def refused():
    return rig.fill(client, keys, bytes(8 * rig.KiB))


faulty = next(node for node in cluster.nodes if (node is editor()) != rig.CONTROL)
proxy.on_request = on_request
drop = f"meta skgid 5000 tcp dport {faulty.port} meta length > 4000 drop;"
rig.nft(f"table inet cut {{ chain out {{ type filter hook output priority 0; {drop} }}; }}")
rig.until(lambda: refused() and lost.is_set(), 40, "the edit")
etcd.kill()
rig.nft("delete table inet cut")
rig.until(lambda: "cannot write to etcd" in editor().logged(), 10, "the edit's failure")
went_on = rig.until(lambda: not refused(), 60 if rig.CONTROL else 20)
rig.verdict(not went_on, f"{refused()} of {len(keys)} puts fail")
