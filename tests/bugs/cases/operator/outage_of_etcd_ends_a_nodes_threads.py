"""After an outage of etcd a member ends threads of gRPC and starts others, which it cannot do once
it has met a limit on threads. --control: there is no outage.
"""

import time
from pathlib import Path

from tests.bugs import rig


def timer_threads(node):
    tasks = Path(f"/proc/{node.process.pid}/task")
    return {t.name for t in tasks.iterdir() if (t / "comm").read_text() == "timer_manager\n"}


etcd = rig.Etcd()
cluster = rig.Cluster(4, 16, etcd=etcd, segment=None, **rig.LEAN)


def all_timers():
    return [timer_threads(node) for node in cluster.nodes]


before = rig.until(all_timers, 10, "a list of threads")
if not all(before):
    rig.setup_failed("gRPC has no thread of that name")
if not rig.CONTROL:
    rig.pause(etcd.process.pid)
    time.sleep(3)
    etcd.kill()
    time.sleep(1)
    etcd.start()
cluster.settle()
after = rig.until(all_timers, 10, "a list of threads")
ended = sum(not old <= new for old, new in zip(before, after, strict=True))
rig.verdict(ended, f"{ended} of 4 nodes ended a thread that times gRPC's retries")
