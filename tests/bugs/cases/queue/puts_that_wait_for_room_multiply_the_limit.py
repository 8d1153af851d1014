"""A put's admission under `limit` ends after 10 s, though the put still waits for room. Each 10 s
admits one more limit's worth, and all of it is stored once there is room.

One node, no fault. Other kept objects fill it for 35 s, while 64 writers wait.
--control: they fill it for 5 s.
"""

# marks: open

import contextlib
import threading
import time

import leasehold
from tests.bugs import rig
from tests.bugs.rig import MiB

LIMIT = 8 * MiB
client = rig.Node(128).client()
q = client.queue("job/rollouts", limit=LIMIT)
with contextlib.suppress(leasehold.Full):
    for i in range(1000):
        client.put(f"weights/{i}", bytes(MiB), keep=True)
for _ in range(64):
    threading.Thread(target=lambda: q.put(bytes(MiB), wait=90), daemon=True).start()
time.sleep(5 if rig.CONTROL else 35)
client.remove_prefix("weights/")
time.sleep(3)
stored = q.stats()["bytes"]
rig.verdict(stored > LIMIT + MiB, f"the queue holds {stored / LIMIT:.1f} times its limit")
