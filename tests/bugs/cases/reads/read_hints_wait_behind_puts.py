"""No fault. The word that a reads=1 object is consumed queues behind every replicated put of under
1 MiB, so for that long the other copy delivers it again. --control: as many bytes, in values of
1 MiB, which take the bulk link.
"""

# marks: cores=2

import multiprocessing as mp
import time

from tests.bugs import rig
from tests.bugs.rig import MiB

SIZE, GAP = MiB if rig.CONTROL else MiB - 4096, 0.1
cluster = rig.Cluster(2, 2048, **rig.FEW_THREADS)
ctx = mp.get_context("fork")
stop = ctx.Event()
cl = cluster.client(transport="tcp")
keys = [f"rollout/{i}" for i in range(4000)]
cl.put_many(dict.fromkeys(keys, b"x" * 100), reads=1)


def writer(w):
    client, value = cluster.client(transport="tcp"), bytes(SIZE)
    while not stop.is_set():
        client.put_many({f"{w}/{i}": value for i in range(96)}, return_exceptions=True)


ps = [ctx.Process(target=writer, args=(w,), daemon=True) for w in range(16)]
for p in ps:
    p.start()
time.sleep(2)
epoch = cluster.view()["epoch"]
others = [cluster.client(transport="tcp") for _ in range(4)]
end, done, twice, slowest = time.time() + 12, 0, 0, 0
while time.time() < end and done < len(keys):
    batch, t = keys[done : done + 25], time.time()
    done += 25
    if not all(cl.get_many(batch)):
        rig.setup_failed("a first read missed")
    slowest = max(slowest, time.time() - t)
    time.sleep(GAP)
    twice += sum(v is not None for v in others[done % 4].get_many(batch))
stop.set()
if cluster.view()["epoch"] != epoch:
    rig.setup_failed("a failover")
rig.verdict(
    twice > done // 20,
    f"{twice} of {done} consumed objects were delivered again {GAP} s later; "
    f"slowest first get {slowest:.3f} s",
)
