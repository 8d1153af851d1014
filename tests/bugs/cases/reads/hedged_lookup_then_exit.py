"""One node pauses for about 0.1 s, too short for a failover. A worker process's lookups turn to the
other copy; it gets every value once, and ends normally, as multiprocessing's workers do. The
paused node then grants the first lookups to nobody, and reads=2 objects are evicted with a read
left.
--control: the node pauses just the same, but the worker lives a second longer.
"""

# marks: cores=2

import multiprocessing
import time

from tests.bugs import rig
from tests.bugs.rig import MiB

k = rig.Cluster(2, 32, lease_ttl="1s", max_clock_skew="100ms")
reader = k.client(transport="tcp")
expected = {}


def work(batch, pipe):
    reader.contains_many([*batch])  # It connects to both nodes.
    pipe.send("connected")
    pipe.recv()
    pipe.send(reader.get_many([*batch]) == [*batch.values()])
    if rig.CONTROL:
        time.sleep(1)


for turn in range(4):
    batch = {f"rollout/{turn}/{i}": rig.value(f"{turn}/{i}") for i in range(50)}
    expected |= batch
    k.c.put_many(batch, reads=2)
    near, far = multiprocessing.Pipe()
    worker = multiprocessing.get_context("fork").Process(target=work, args=(batch, far))
    worker.start()
    near.recv()
    slow, began = k.nodes[turn % 2], time.time()
    slow.pause()
    time.sleep(0.01)
    near.send("go")
    worker.join(0.1)
    slow.resume()
    rig.say(f"paused for {time.time() - began:.2f} s")
    worker.join()
    if not near.recv() or worker.exitcode != 0:
        rig.setup_failed("the first read failed")
    time.sleep(0.5)
time.sleep(2)
for i in range(100):
    k.c.put(f"other/{i}", bytes(MiB), wait=5)
rig.say(k.brief())
counts = rig.tally(k.c, expected)
rig.verdict(
    "missing" in counts,
    f"{counts.get('missing', 0)} of {len(expected)} reads=2 objects lost after one read",
)
