"""`drain` is given while the editor's link to etcd stalls for a moment, and etcd then loses its
data. The nodes put their map back, without the order. The command waits for ever, and nothing
moves.
--control: etcd is restarted with its data.
"""

# marks: cores=2, attempts=10

import subprocess
import threading
import types

from tests.bugs import rig

etcd, flowing = rig.Etcd(), threading.Event()
routes = [rig.Proxy(etcd.url) for _ in range(3)]
k = rig.Cluster(
    3,
    32,
    etcd=types.SimpleNamespace(url=None),
    each=lambda i: {"etcd": f"http://{routes[i].address}"},
    **rig.LEAN,
)
editor = next(i for i, node in enumerate(k.nodes) if node.stats()["cluster"]["editor"])
routes[editor].on_reply = lambda data: flowing.wait()
drain = rig.spawn(rig.BINARY, "drain", k.nodes[0].address, "-a", k.addresses)
if not rig.until(lambda: etcd.ctl("get", "--prefix", "/leasehold/default/orders/").stdout, 1.5):
    rig.missed_moment("the order went to the editor")
etcd.kill()
flowing.set()
etcd.start() if rig.CONTROL else etcd.empty()
try:
    rig.verdict(False, f"drain exited with {drain.wait(12)}")
except subprocess.TimeoutExpired:
    draining = [member["draining"] for member in k.view()["members"]]
    rig.verdict(not any(draining), f"drain still waits after 12 s; draining: {draining}")
