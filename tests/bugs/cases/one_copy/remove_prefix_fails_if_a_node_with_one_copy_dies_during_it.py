"""One node of four is killed while `remove_prefix` removes values with `copies=1`. The call is
`Unavailable` within a second of its 30. The manual says that `remove_prefix` goes on while such a
node is down, and it does if the node dies just before the call. The kill may fall between two
rounds of removes, so there are up to five tries.

--control kills the node just before the call.
"""

import threading
import time
import warnings

import leasehold
from tests.bugs import rig

from . import _spread

warnings.simplefilter("ignore", leasehold.PartialListing)
cluster = rig.Cluster(4, 128, max_objects=400_000, **rig.LEAN)
node = cluster.nodes[1]


def kill_once_it_has_begun(watcher, before):
    while removes(watcher) == before:
        pass
    node.kill()


def removes(watcher):
    return next(each for each in watcher.stats() if each["address"] == node.address)["removes"]


for attempt in range(5):
    keys = _spread.spread(cluster, f"job/{attempt}/", 50_000, keep=True)
    cluster.settle()
    client, watcher = cluster.client(timeout=30), cluster.client(transport="tcp")
    client.contains("anything")
    killer = threading.Thread(target=kill_once_it_has_begun, args=(watcher, removes(watcher)))
    node.kill() if rig.CONTROL else killer.start()
    began = time.monotonic()
    try:
        outcome = client.remove_prefix(f"job/{attempt}/")
    except leasehold.Unavailable as error:
        outcome = error
    took = time.monotonic() - began
    if not rig.CONTROL:
        killer.join()
    node.start()
    cluster.settle()
    left = sum(client.contains_many(keys))
    if is_bug := isinstance(outcome, Exception) or left:
        break
rig.verdict(is_bug, f"after {took:.1f} s of 30 it gave {outcome!r}, and {left} values are left")
