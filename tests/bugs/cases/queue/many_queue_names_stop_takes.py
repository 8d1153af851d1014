"""After 4,096 queue names have been used in 10 minutes, a take on a new name fails, though all are
empty.

One node, no fault. Each request has its own reply queue: put, take, done, clear. Then a take
waits on a new name, and a put with a limit goes to another.
--control: 4,000 names.
"""

import leasehold as lh
from tests.bugs import rig

node = rig.Node(64, threads=2)
client = lh.Client(node.address, timeout=3)
for number in range(4000 if rig.CONTROL else 4096):
    queue = client.queue(f"job/reply/{number}")
    queue.put(b"answer")
    with queue.take(wait=1) as batch:
        assert batch.done() == [True]
client.remove_prefix("job/")
rig.say("objects left:", client.stats()[0]["objects"])
failed = 0
for name, call in (
    ("take()", lambda: client.queue("other/a").take()),
    ("put() with a limit", lambda: client.queue("other/b", limit=1 << 20).put(b"x")),
):
    try:
        call()
    except lh.Error as error:
        failed += 1
        rig.say(name, "raised", repr(error))
rig.verdict(failed != 0, f"{failed} of 2 calls on new queues failed on an empty, healthy node")
