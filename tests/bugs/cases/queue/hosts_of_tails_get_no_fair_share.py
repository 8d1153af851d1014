"""Six nodes are three pairs. A taker on a tail's host waits at the tail, and gets only the items
that others leave. A writer there puts to another pair, which fills first.
--control uses the heads' hosts.
"""

import threading
import time
from collections import Counter

from tests.bugs import rig

k = rig.Cluster(6, 16, **rig.LEAN)
pairs = {tuple(chain) for chain in k.chains()}


def beside(pair):
    return k.client_on(k.nodes.index(pair[0 if rig.CONTROL else 1]))


def count(node, queue, figure):
    return sum(each[figure] for each in node.stats()["queues"] if each["name"] == queue)


def put_stays_in(pair):
    before = count(pair[0], "items", "ready")
    with beside(pair) as client:
        client.queue("items").put(b"item")
    return count(pair[0], "items", "ready") > before


def take(client):
    client.queue("empty").take(1, wait=600).done()


# A slow put is made elsewhere, so one unbroken run is enough.
puts_stay = rig.until(lambda: all(put_stays_in(pair) for pair in 4 * [*pairs]), 20)

takers = [threading.Thread(target=take, args=[beside(pair)]) for pair in pairs]
for taker in takers:
    taker.start()
at_heads = rig.until(lambda: sum(count(head, "empty", "takers") for head, _ in pairs) == 3, 20)
while any(taker.is_alive() for taker in takers):
    k.c.queue("empty").put(b"end")


def take_a_share(client, kind):
    while not ended.is_set():
        taken.extend(kind for _ in client.queue("shared").take(1, wait=1).done())


ended, taken = threading.Event(), []
for pair in pairs:
    for kind, client in ("head", k.client_on(k.nodes.index(pair[0]))), ("tail", beside(pair)):
        threading.Thread(target=take_a_share, args=[client, kind]).start()
while len(taken) < 600:
    k.c.queue("shared").put(bytes(32 << 10), wait=60)
    time.sleep(0.005)
ended.set()
shares = Counter(taken)
rig.verdict(
    not (puts_stay and at_heads) or min(shares["head"], shares["tail"]) < len(taken) / 4,
    f"puts stay in their host's pair: {bool(puts_stay)}; takers wait at heads: {bool(at_heads)}, "
    f"and got {dict(shares)}",
)
