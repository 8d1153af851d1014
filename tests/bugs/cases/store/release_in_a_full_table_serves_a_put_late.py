"""Where the object table is full, the last release serves a waiting put after about 30 ms, not 5.

Kept objects of one group fill their shard but for one place, which a leased object has. A put waits
there, and the lease is released, 30 times. --control fills the memory instead.
"""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig
from tests.bugs.rig import KiB, MiB

VALUE = bytes(4 * KiB)
node = rig.Node(16, **rig.FEW_THREADS)
reader, writer = node.client(), node.client()
reader.put("{run}/0", VALUE)
lease = reader.lease("{run}/0")
if rig.CONTROL:
    reader.put("kept", bytes(16 * MiB - len(VALUE)), keep=True)
elif not rig.fill(reader, (f"{{run}}/kept/{number}" for number in range(9000)), b"x", keep=True):
    rig.setup_failed("the shard is not full")


def put(key):
    writer.put(key, VALUE, wait=5)
    return time.monotonic()


delays = []
with ThreadPoolExecutor(1) as pool:
    for number in range(1, 31):
        stored = pool.submit(put, f"{{run}}/{number}")
        time.sleep(0.3)
        released = time.monotonic()
        lease.release()
        delays.append(1000 * (stored.result() - released))
        lease = reader.lease(f"{{run}}/{number}")
if min(delays) < 0:
    rig.setup_failed("a put did not wait")
median = statistics.median(delays)
rig.verdict(
    median > 5, f"from release to put: median {median:.1f} ms, longest {max(delays):.1f} ms"
)
