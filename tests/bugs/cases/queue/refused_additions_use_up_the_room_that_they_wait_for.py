"""A reader on a nearly full node adds two parts, of 2 and 12 MiB. Each `done` is `Full`, and it
tries again under the same lease, while 30 MiB come free, 2 MiB at a time. Looks for refused calls
that stay stored, so that the call never fits. --control adds the 14 MiB as one part.
"""

# marks: open

import contextlib

import leasehold
from tests.bugs import rig

MiB = rig.MiB
ADD = {"both": [bytes(14 * MiB)]}
if not rig.CONTROL:
    ADD = {"values": [bytes(2 * MiB)], "logits": [bytes(12 * MiB)]}

client = rig.Node(64, **rig.LEAN).client()
queue = client.queue("q", readers=["reference", "train"])
queue.put(b"tokens", item="item", part="tokens")
others = [f"other/{number}" for number in range(30)]
for key in others:
    client.put(key, bytes(2 * MiB), keep=True)

batch, refused, done = queue.take(reader="reference"), 0, False
for key in others[:15]:
    client.remove(key)
    with contextlib.suppress(leasehold.Full):
        (done,) = batch.done(add=ADD, wait=0.2)
        break
    refused += 1
rig.until(lambda: queue.stats()["bytes"] < 15 * MiB, 2)
held = queue.stats()["bytes"] / MiB
rig.verdict(
    not done or held > 15,
    f"{refused} calls were Full, and the last gave {done}; the queue holds {held:.0f} MiB",
)
