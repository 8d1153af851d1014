"""The memory of a large object in many pieces serves a put long after its last release.

A shard of 192 MiB is stored in the holes that consumed rollouts of 256 B have left in a full node.
It is leased, and a rollout's put waits. This is timed from the release, five times.
--control leaves one hole for it.
"""

# marks: open, cores=2

import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig
from tests.bugs.rig import MiB

ROLLOUT, SHARD = bytes(256), bytes(192 * MiB)
node = rig.Node(384, max_objects=2_000_000, **rig.FEW_THREADS)
reader, writer = node.client(), node.client()
keys = [f"rollout/{number}" for number in range(2 * len(SHARD) // len(ROLLOUT))]
if rig.fill(writer, keys, ROLLOUT, batch=1000, reads=1):
    rig.setup_failed("the rollouts did not fit")
writer.remove_many(keys[: len(keys) // 2] if rig.CONTROL else keys[::2])


def put():
    writer.put("next", ROLLOUT, wait=10)
    return time.monotonic()


delays = []
with ThreadPoolExecutor(1) as pool:
    for _ in range(5):
        writer.put("shard", SHARD)
        lease = reader.lease("shard")
        pieces = len(lease.address)
        stored = pool.submit(put)
        time.sleep(0.3)
        released = time.monotonic()
        lease.release()
        delays.append(1000 * (stored.result() - released))
median = statistics.median(delays)
rig.verdict(
    median > 5,
    f"with {pieces} pieces, from release to put: median {median:.1f} "
    f"ms, least {min(delays):.1f} ms",
)
