"""While a node is down, items of parts are done, cleared and begun again. Its partner is then lost,
and it returns. Looks for items that `unfinished` leaves out. --control loses no partner.
"""

import time

from tests.bugs import rig

k = rig.Cluster(6, 32, **rig.LEAN)
q, names = k.client(timeout=30).queue("q"), [f"n{i}" for i in range(60)]
for name in names:
    q.put_many([b"old"] * 2, item=name, part=["a", "b"], parts=2)
away, partner = k.chains()[0]
away.kill()
q.take(60, at_least=60, wait=20).done()
q.clear()
for name in names:
    q.put(b"new", item=name, part="a", parts=2)
if not rig.CONTROL:
    partner.lose()
    time.sleep(1)
    partner.start(wait=False)
away.start(wait=False)
k.settle(quiet=2)
found = q.stats()["unfinished"]
rig.verdict(found != len(names), f"{found} of {len(names)} items count as unfinished")
