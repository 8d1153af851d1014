"""Running members meet a limit on threads, and then etcd and a peer fail and return. On a busy
machine, about one run in a hundred leaves one that never reaches etcd again. --control: there is no
limit.
"""

# marks: open, racing

import time
import types

from tests.bugs import rig

rig.needs_root()


def as_own_user(i):
    return {"clock": types.SimpleNamespace(wrapper=["setpriv", f"--reuid={47100 + i}"])}


etcd = rig.Etcd()
etcd.url = etcd.url.replace("127.0.0.1", "localhost")
cluster = rig.Cluster(4, 16, etcd=etcd, each=as_own_user, segment=None, **rig.LEAN)
for i, node in enumerate([] if rig.CONTROL else cluster.nodes):
    rig.spawn(
        "setpriv", f"--reuid={47100 + i}", "prlimit", f"--pid={node.process.pid}", "--nproc=1"
    ).wait()
for _ in range(2):
    rig.pause(etcd.process.pid)
    time.sleep(3)
    etcd.kill()
    time.sleep(1)
    etcd.start()
    cluster.nodes[0].kill()
    cluster.nodes[0].start(wait=False).is_ready(20)
codes = [node.process.poll() for node in cluster.nodes]
whole = cluster.settles()
rig.allow_only({f"exit code {code}": 1 for code in codes if code})
rig.verdict(not whole, f"exit codes {codes}; whole again: {bool(whole)}")
