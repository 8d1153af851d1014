"""Etcd comes back empty. All three members are still running, but reach it 3 s later than two new
nodes that were waiting to join. Those found a new cluster, the three members exit, and every
object is gone.
--restarted: the two are members of a cluster of four that restarted on their segments.
--at-once: nobody is late.
--control: the members are as late, but there are no other nodes.
"""

import shutil
import sys
import time

from tests.bugs import rig

RESTARTED = "--restarted" in sys.argv
etcd = rig.Etcd()
route = rig.Proxy(etcd.url[7:])
k = rig.Cluster(
    4 if RESTARTED else 3,
    32,
    etcd=etcd,
    **({} if RESTARTED else {"segment": None}),
    each=lambda i: {} if RESTARTED and i >= 2 else {"etcd": f"http://{route.address}"},
)
running = k.nodes[: 2 if RESTARTED else 3]
expected = {f"k{i}": rig.value(f"k{i}") for i in range(500)}
k.c.put_many(expected, keep=True)
etcd.kill()
shutil.rmtree(etcd.folder)
route.on_request = lambda data: "--at-once" in sys.argv
for i in [] if rig.CONTROL else [2, 3]:
    if RESTARTED:
        k.nodes[i].kill()
        k.nodes[i].start(wait=False)
    else:
        k.add(wait=False)
time.sleep(2)
etcd.start()
time.sleep(3)
route.on_request = lambda data: True
time.sleep(6)
rig.say(
    "exit codes:",
    [node.process.poll() for node in k.nodes],
    running[0].logged().splitlines()[-1][-100:],
)
reads = rig.tally(k.client(timeout=3), expected)
rig.say(reads, "lost_partitions:", rig.until(lambda: str(k.view()["lost_partitions"]), 1))
exited = sum(node.process.poll() is not None for node in running)
rig.verdict(
    exited,
    f"{exited} of {len(running)} running members exited; "
    f"{reads.get('right', 0)} of {len(expected)} kept keys read",
)
