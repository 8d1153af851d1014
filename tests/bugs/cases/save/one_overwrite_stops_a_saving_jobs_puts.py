"""A job is at its limit with plain keys, and is saved steadily over 20 s. It overwrites
20 small counters meanwhile. Looks for plain puts that fail. --control leaves the counters alone.
"""

import collections
import threading
import time

import leasehold
from tests.bugs import rig

proxy = rig.Proxy(listen := rig.free_address())
node = rig.Node(256, listen=listen, **rig.FEW_THREADS)
c, begun, link = node.client(timeout=5), threading.Event(), threading.Lock()
c.create_job("a/", limit=int(0.9 * 256 * rig.MiB))
counters = dict.fromkeys((f"a/counter/{n}" for n in range(20)), b"1")
c.put_many(counters, keep=True)
for n in range(10_000):
    c.put(f"a/{n}", bytes(27_000))


def slow_link(data):
    if data.count(0) > 20_000:
        begun.set()
        with link:
            time.sleep(len(data) / 11e6)


proxy.on_reply = slow_link
saver = leasehold.Client(proxy.address, transport="tcp")
(thread := threading.Thread(target=saver.save, args=("a/", rig.folder()))).start()
begun.wait()
time.sleep(0.5)
if not rig.CONTROL:
    c.put_many(counters, keep=True)
outcomes = collections.Counter()
while thread.is_alive():
    try:
        c.put(f"a/new/{outcomes.total()}", bytes(27_000))
        outcomes["stored"] += 1
    except leasehold.Error as error:
        outcomes[repr(error)] += 1
    time.sleep(0.02)
rig.verdict(set(outcomes) != {"stored"}, str(dict(outcomes)))
