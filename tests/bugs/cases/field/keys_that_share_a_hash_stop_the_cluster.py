"""A job of 1 MiB puts one batch of small keys that share a hash, and retries it. Looks for calls of
another client that fail meanwhile. --control uses keys whose hashes differ.
"""

# marks: open

import threading
import time

import leasehold
from tests.bugs import rig

from ._names import name

cluster = rig.Cluster(3, 128, **rig.FEW_THREADS)
job = cluster.client(secret=cluster.c.create_job("small/", rig.MiB))
kept = rig.keep_all(cluster.c, [f"other/{n}" for n in range(1000)], 100)
other, failed, slowest = cluster.client(timeout=5), 0, 0


def put_batch():
    batch = {name(b"small/", n): b"x" for n in range(8000)}
    rig.until(lambda: job.put_many(batch, keep=True), 60)


writer = threading.Thread(target=put_batch, daemon=True)
writer.start()
end = time.monotonic() + 60
while not slowest or (writer.is_alive() and not failed and time.monotonic() < end):
    began = time.monotonic()
    results = other.put_many(kept, keep=True, return_exceptions=True)
    failed += sum(isinstance(each, leasehold.Error) for each in results)
    slowest = max(slowest, time.monotonic() - began)
rig.verdict(
    failed or slowest > 5,
    f"{failed} puts of another client failed; its slowest batch took {slowest:.1f} s",
)
