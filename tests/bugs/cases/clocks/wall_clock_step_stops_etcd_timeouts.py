"""After the wall clock steps back, a node's calls to etcd never time out, for as long as the step.

The nodes' wall clocks step back 2 minutes. 5 s later one of etcd's followers goes silent.
No call may fail, and every node must stay a member. --control: no step.
"""

import signal
import subprocess
import time
import types
from collections import Counter

from tests.bugs import rig
from tests.rig.etcd import etcd_command

from ._wall import WallClock

urls = [f"http://{rig.free_address()}" for _ in range(3)]
peers = {f"e{i}": f"http://{rig.free_address()}" for i in range(3)}
quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
members = [
    rig.spawn(*etcd_command(urls[i], rig.folder(), peers, f"e{i}"), **quiet) for i in range(3)
]


def status(url):
    command = ["etcdctl", "--endpoints", url, "endpoint", "status"]
    return subprocess.run(command, capture_output=True, text=True, check=False).stdout


rig.until(lambda: any("true" in status(url) for url in urls), 30, "an election")
clock = WallClock()
etcd = types.SimpleNamespace(url=",".join(urls))
cluster = rig.Cluster(5, 16, etcd=etcd, clock=clock, **rig.LEAN)
c = cluster.client(timeout=5)
stored = rig.keep_all(c, [f"kept/{i}" for i in range(1000)], 100)
follower = next(i for i in range(3) if "true" not in status(urls[i]))

clock.step(0 if rig.CONTROL else -120)
time.sleep(5)
members[follower].send_signal(signal.SIGSTOP)
began, reads, down = time.monotonic(), Counter(), 0
while time.monotonic() - began < 25:
    last = rig.tally(c, stored)
    reads += last
    view = rig.until(cluster.view, 3)
    down = max(down, sum(not member["up"] for member in view["members"]))
    rig.say(dict(last), cluster.brief())
    time.sleep(2)
for node in cluster.nodes:
    rig.say(node.host, node.tail(3))
failed = reads.total() - reads["right"]
rig.verdict(failed or down, f"{down} sound nodes were taken out and {failed} gets failed")
