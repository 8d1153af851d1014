"""Small items fill the object table, and a node dies. Long after the failover, `done` raises
`Unavailable` for want of a slot for its receipt, so the call that should make room cannot.

Three nodes, one kill.
--control: the table is a quarter full.
"""

# marks: open

import time

import leasehold
from tests.bugs import rig

k = rig.Cluster(3, 16, max_objects=16384, lease_ttl="3s", rejoin_wait="2s", **rig.FEW_THREADS)
writers = [k.client_on(i).queue("job/rollouts") for i in range(3)]
stored = 0
for q in writers * (128 if rig.CONTROL else 1100):
    stored += q.put_many([b"item"] * 16, return_exceptions=True).count(None)
k.nodes[0].kill()
time.sleep(6)

q, finished, failed = k.c.queue("job/rollouts"), 0, 0
end = time.monotonic() + 50
while time.monotonic() < end and finished < stored:
    with q.take(256, wait=1) as batch:
        results = batch.done(return_exceptions=True)
    errors = [each for each in results if isinstance(each, leasehold.Error)]
    finished, failed = finished + results.count(True), failed + len(errors)
    if errors:
        rig.say(f"{len(errors)} of {len(batch)} failed: {errors[0]}")
rig.verdict(
    failed > 0 or finished < stored,
    f"done was Unavailable for {failed} items; {finished} of {stored} were finished in 50 s",
)
