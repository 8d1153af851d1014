"""An item that has had half of its deliveries is never delivered again while the taker's own node
has a backlog.

Three nodes, no fault. One item, on h1, has been handed back 5 times (max_deliveries=10). A
trainer on h0 calls take(32, at_least=32, wait=5) on a backlog of younger items there. Each take
reads 31 at home, is then given the old item, hands it back because it must come alone, and
returns 31 at once.
--control: the item has been handed back 4 times.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(3, 128, threads=2)
near, far = (cluster.client_on(host).queue("job/rollouts") for host in (0, 1))
far.put(b"old")
for _ in range(4 if rig.CONTROL else 5):
    with far.take(1, wait=2) as batch:
        assert batch.values == [b"old"]
time.sleep(3)
began, takes, short, got_old = time.monotonic(), 0, 0, None
near.put_many([b"young"] * 64)
while time.monotonic() - began < 20 and got_old is None:
    near.put_many([b"young"] * 32)
    with near.take(32, at_least=32, wait=5) as batch:
        takes += 1
        if b"old" in batch.values:
            got_old = time.monotonic() - began
        elif len(batch) < 32:
            short += 1
        batch.done()
    time.sleep(0.2)
rig.say(near.stats())
rig.verdict(
    got_old is None or got_old >= 3 or short != 0,
    f"the oldest item: "
    f"{'never delivered in 20 s' if got_old is None else f'delivered after {got_old:.1f} s'}; "
    f"{short} of {takes} takes returned at once with fewer than at_least",
)
