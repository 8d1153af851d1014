"""No fault. A batch waits 0.8 s for two keys, while another client holds the last read of the
second. The first is put after 0.2 s. Its first miss stands until the other lookup has waited its
second, and the wait is then over, so the batch gives None for it. --control has no other reader.
"""

# marks: open

import time
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

WAIT = 0.8
node = rig.Node(16)
reader, other = node.client(), node.client()
other.put("rollout/2", b"tokens", reads=1)
lease = None if rig.CONTROL else other.lease("rollout/2")

began = time.monotonic()
batch = ThreadPoolExecutor().submit(reader.get_many, ["rollout/1", "rollout/2"], wait=WAIT)
time.sleep(0.2)
other.put("rollout/1", b"tokens", keep=True)
if (put_at := time.monotonic() - began) > WAIT / 2:
    rig.missed_moment("the put was late")
value = batch.result()[0]
rig.verdict(
    value is None,
    f"the key was stored {put_at:.1f} s into a wait of {WAIT} s, "
    f"and after {time.monotonic() - began:.1f} s the batch gave {value}",
)
