"""A client that was idle while 60 nodes were restarted on new segments (same addresses) cannot find
the cluster again.

The nodes are restarted in turn, gated on `ready` (about 2 minutes). --at-once restarts them
together instead (40 s in all).
--busy kills them all together, while the clients keep calling.
--control does the same with 7 nodes.
"""

# marks: cores=16

import contextlib
import sys
import threading
import time

import leasehold as lh
from tests.bugs import rig

count = 7 if rig.CONTROL else 60
cluster = rig.Cluster(count, 16, segment=None, **rig.LEAN)
nodes = cluster.nodes
seeds = cluster.addresses
kinds = {
    "get": lambda c: c.get("key"),
    "put": lambda c: c.put("other", b"x"),
    "take": lambda c: c.queue("q").take(1),
}
idle = {(kind, i): lh.Client(seeds, transport="tcp") for kind in kinds for i in range(3)}
for c in idle.values():
    c.put("key", b"value", keep=True)
BUSY, calling = "--busy" in sys.argv, True


def keep_calling(name, c):
    while calling:
        with contextlib.suppress(lh.Unavailable):
            kinds[name[0]](c)
        time.sleep(0.05)


callers = [threading.Thread(target=keep_calling, args=each) for each in idle.items() if BUSY]
[t.start() for t in callers]
if BUSY or "--at-once" in sys.argv:
    for n in nodes:
        n.process.kill() if BUSY else n.process.terminate()
    for n in nodes:
        n.process.wait()
    for n in nodes:
        n.start(wait=False)
    for n in nodes:
        n.await_ready()
else:
    for n in nodes:
        n.stop()
        n.start()
cluster.settle()
fresh = lh.Client(seeds, transport="tcp")
rig.say("a new client gets", fresh.get("key"))
fresh.put("key", b"value", keep=True)
calling = False
[t.join() for t in callers]
failed, stuck = [], []


def use(name, c):
    began = time.time()
    for _ in range(3):
        try:
            kinds[name[0]](c)
            return rig.say(f"{name} answered after {time.time() - began:.2f} s")
        except lh.Unavailable as error:
            failed.append(name)
            why = error
    stuck.append(name)
    rig.say(f"{name} still fails after {time.time() - began:.0f} s: {why}")


threads = [threading.Thread(target=use, args=each) for each in idle.items()]
[t.start() for t in threads], [t.join() for t in threads]
rig.verdict(
    failed,
    f"{len(failed)} calls failed on a whole cluster of {count}; "
    f"{len(stuck)} of {len(idle)} clients never found it",
)
