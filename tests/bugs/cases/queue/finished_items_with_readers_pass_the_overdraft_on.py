"""Under a limit of 1 MiB, 20 samplers each put a tiny prompt and then an answer of 900 KB, with
`parts=2` and a long `wait`. None dies, and no reader takes anything for 35 s. Looks for a queue
that holds more than its limit and two such items. --control: the queue has no readers.
"""

# marks: open

import contextlib
import threading
import time

import leasehold
from tests.bugs import rig

ANSWER = bytes(900_000)
NAMES = [f"item-{number}" for number in range(20)]

client = rig.Node(64, **rig.LEAN).client()
queue = client.queue("q", limit=rig.MiB, readers=None if rig.CONTROL else ["reward", "train"])


def answer(name):
    with contextlib.suppress(leasehold.Full):
        queue.put(ANSWER, item=name, part="answer", parts=2, wait=60)


for name in NAMES:
    queue.put(b"prompt", item=name, part="prompt", parts=2)
for name in NAMES:
    threading.Thread(target=answer, args=[name], daemon=True).start()
time.sleep(35)
held = queue.stats()["bytes"]
rig.verdict(
    held > rig.MiB + 2 * len(ANSWER), f"the queue holds {held / rig.MiB:.1f} times its limit"
)
