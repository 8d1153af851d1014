"""While a job with four million keys is being removed, `remove_job` of an empty job is
`Unavailable`, with no fault. In the control the empty job is removed first.
"""

# marks: open

import threading
import time

import leasehold as lh
from tests.bugs import rig

node = rig.Node(384, **rig.FEW_THREADS)
c = node.client(timeout=3)
c.create_job("large/", limit=300 * rig.MiB)
c.create_job("small/", limit=rig.MiB)
for part in range(4):
    rig.fill(c, (f"large/{part}/{n}" for n in range(1_000_000)), b"x", keep=True)
if not rig.CONTROL:
    threading.Thread(target=node.client().remove_job, args=("large/",)).start()
    time.sleep(0.3)
try:
    c.remove_job("small/")
except lh.Unavailable as error:
    rig.verdict(True, f"remove_job of the empty job: {error}")
rig.verdict(False, "the empty job was removed")
