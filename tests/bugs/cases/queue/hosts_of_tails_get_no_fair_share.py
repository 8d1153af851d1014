"""Six nodes are three pairs. Looks for a writer on a tail's host whose items leave that host, and
for a taker there that gets only what others leave of a distant writer's items.
--control uses the heads' hosts.
"""

import threading
import time
from collections import Counter

from tests.bugs import rig

k = rig.Cluster(6, 16, **rig.LEAN)
pairs = [pair for pair, _ in Counter(map(tuple, k.chains())).most_common(3)]
heads = [head for head, _ in pairs]
tails = heads if rig.CONTROL else [tail for _, tail in pairs]


def beside(node):
    return k.client_on(k.nodes.index(node))


def ready_on(node):
    return sum(each["ready"] for each in node.stats()["queues"] if each["name"] == "items")


def put_stays_on(node):
    before = ready_on(node)
    with beside(node) as client:
        client.queue("items").put(b"item")
    return ready_on(node) > before


def take(client, kind):
    while not ended.is_set():
        taken.extend(kind for _ in client.queue("shared").take(1, wait=1).done())


# A slow put is made elsewhere, so one unbroken run is enough.
puts_stay = rig.until(lambda: all(map(put_stays_on, 4 * tails)), 20)

ended, taken = threading.Event(), []
takers = [
    threading.Thread(target=take, args=[beside(node), kind])
    for kind, nodes in {"head": heads, "tail": tails}.items()
    for node in nodes
]
for taker in takers:
    taker.start()
while len(taken) < 600:
    k.c.queue("shared").put(bytes(32 << 10), wait=60)
    time.sleep(0.005)
ended.set()
shares = Counter(taken)
rig.verdict(
    not puts_stay or min(shares["head"], shares["tail"]) < len(taken) / 4,
    f"puts stay on their host: {bool(puts_stay)}; takers got {dict(shares)}",
)
