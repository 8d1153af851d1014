"""A node with its segment on a sound disk is killed again and again, while objects are put,
counted, evicted and removed. Looks for kept keys that cannot be read after a restart.
"""

import contextlib
import itertools
import threading

import leasehold
from tests.bugs import rig

from ._disk import Disk

node = rig.Node(16, segment=f"{Disk().path}/segment", **rig.LEAN)
kept = rig.keep_all(node.client(transport="tcp"), [f"k/{i}" for i in range(2000)], 100)


def churn(client, busy):
    with contextlib.suppress(leasehold.Error):
        for step in itertools.count():
            batch = dict.fromkeys((f"{step}/{i}" for i in range(500)), bytes(4096))
            client.put_many(batch, reads=2 if step % 2 else None, ttl=1)
            client.get_many([*batch])
            if step % 2:
                client.remove_many([*batch])
            if step == 8:
                busy.set()
    busy.set()


for _ in range(10):
    client, busy = node.client(transport="tcp", timeout=0.5), threading.Event()
    thread = threading.Thread(target=churn, args=(client, busy))
    thread.start()
    busy.wait()
    node.kill()
    thread.join()
    counts = rig.tally(node.start().client(timeout=3), kept)
    if counts["right"] < len(kept):
        break
rig.verdict(counts["right"] < len(kept), str(dict(counts)))
