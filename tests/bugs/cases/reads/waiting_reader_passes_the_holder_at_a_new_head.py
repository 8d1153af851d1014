"""One reader holds reads=1 objects that it has read, and a second gets them. A node then joins, or
stops cleanly, so heads move, and the first releases. Looks for a new head counting those reads too.
--control: no head moves.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

cluster = rig.Cluster(3, 16, **rig.LEAN)


def delivered_twice(name, move_heads):
    keys = [f"{name}/{i}" for i in range(30)]
    first, second = cluster.client(transport="tcp"), cluster.client(transport="tcp")
    first.put_many(dict.fromkeys(keys, b"rollout"), reads=1)
    leases = first.lease_many(keys)
    assert all(lease.read() == b"rollout" for lease in leases)
    with ThreadPoolExecutor(len(keys)) as pool:
        gets = [pool.submit(second.get_many, [key], return_exceptions=True) for key in keys]
        time.sleep(2)
        if not rig.CONTROL:
            move_heads()
        time.sleep(3)
        got = [get.result() == [b"rollout"] for get in gets]
    twice = sum(lease.release() and has_it for lease, has_it in zip(leases, got, strict=True))
    assert all(got)
    return twice


moves = {"join": cluster.add, "stop": cluster.nodes[1].stop}
twice = {name: delivered_twice(name, move) for name, move in moves.items()}
rig.verdict(any(twice.values()), f"of 30 held objects, these counted twice: {twice}")
