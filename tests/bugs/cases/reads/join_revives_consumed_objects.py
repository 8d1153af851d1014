"""While a node joins, `reads=1` objects that have had their read stay on it, and are served again.

No fault. Readers work through a backlog of rollouts while a third node takes its share (`drain
--undo` after the first time). Two seconds after the last read, other clients ask for the keys
that were read. It is a race, so the script repeats for up to 70 s. --control moves nothing, for
3 turns.
"""

# marks: cores=2

import threading
import time

from tests.bugs import rig

cluster, end = rig.Cluster(2, 256, socket_dir="none", **rig.FEW_THREADS), time.monotonic() + 70
joiner, served, stayed, consumed, turn = None, [], 0, 0, 0
while not served and time.monotonic() < end and not (rig.CONTROL and turn == 3):
    turn += 1
    if joiner:
        cluster.c.admin({"op": "drain", "node": joiner.address})
        time.sleep(0.3)
        cluster.settle()
    keys = [f"rollout/{turn}/{i}" for i in range(150_000)]
    cluster.c.put_many(dict.fromkeys(keys, bytes(100)), reads=1)
    batches, read, stop = iter(range(0, len(keys), 32)), set(), threading.Event()

    def reader():
        with cluster.client(transport="tcp") as client:
            while not stop.wait(0.0005) and (first := next(batches, None)) is not None:
                batch = keys[first : first + 32]
                read.update(
                    [key for key, got in zip(batch, client.get_many(batch), strict=False) if got]
                )

    if joiner:
        cluster.c.admin({"op": "undrain", "node": joiner.address})
    elif not rig.CONTROL:
        joiner = cluster.add(wait=False)
        while len(cluster.stats()) < 3:
            time.sleep(0.01)
    readers = [threading.Thread(target=reader) for _ in range(3)]
    for thread in readers:
        thread.start()
    cluster.settle()
    stop.set()
    for thread in readers:
        thread.join()
    if not read:
        rig.setup_failed("nothing was read")
    time.sleep(2)
    listed = [o.key for o in cluster.client().scan(f"rollout/{turn}/") if o.key in read]
    # Each client asks a copy of its own choice first, and a miss there heals the other copy.
    served = [
        lease.node
        for key in listed
        if (lease := cluster.client(transport="tcp").lease(key)) and lease.read()
    ]
    print(
        f"{len(read)} read; 2 s later {len(listed)} are listed, "
        f"and {len(served)} are served again, "
        f"{served.count(joiner and joiner.address)} of them by the joiner"
    )
    consumed, stayed = consumed + len(read), stayed + len(listed)
    cluster.c.remove_prefix("rollout/")
rig.verdict(
    stayed,
    f"{stayed} of {consumed} consumed objects stayed, and {len(served)} were served again, "
    f"in {turn} turns",
)
