"""Etcd loses its data, and one node of four crashes and restarts on its segment a second later, as
when they share a machine. Every object is still on two nodes, and three running nodes hold the
map. But they never put it back. Half of all puts fail, every call fails after 5 minutes (see
that with --long), and after a restart of all, each node exits until it is wiped. --control: no
node crashes.
"""

import shutil
import sys
import time

import leasehold as lh
from tests.bugs import rig

k = rig.Cluster(4, 32)
expected = {f"k{i}": rig.value(f"k{i}") for i in range(1000)}
k.c.put_many(expected, keep=True)
k.etcd.kill()
shutil.rmtree(k.etcd.folder)
if not rig.CONTROL:
    k.nodes[1].kill()
    time.sleep(1)
    k.nodes[1].start(wait=False)
k.etcd.start()
time.sleep(3)


def failed_puts():
    results = k.client(timeout=2).put_many(
        {f"new{i}": b"" for i in range(200)}, return_exceptions=True
    )
    return sum(isinstance(result, lh.Error) for result in results)


if rig.until(lambda: failed_puts() == 0, 320 if "--long" in sys.argv else 30):
    rig.say("it has healed by itself")
else:
    rig.say(
        f"{failed_puts()} of 200 puts fail; reads: {rig.tally(k.client(timeout=2), expected)}; "
        f"{k.brief()}"
    )
for node in k.nodes:  # What an operator would try.
    node.stop()
for node in k.nodes:
    node.start(wait=False)
time.sleep(8)
rig.say("exit codes after a restart of all:", [node.process.poll() for node in k.nodes])
rig.say(k.nodes[0].logged().splitlines()[-1][-120:])
unread = len(expected) - rig.tally(k.client(timeout=3), expected).get("right", 0)
rig.verdict(unread > 0, f"{unread} of {len(expected)} kept keys cannot be read again")
