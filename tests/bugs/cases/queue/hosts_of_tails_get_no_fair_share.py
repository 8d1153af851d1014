"""Six nodes are three pairs. A taker on the host of one node of each gets only the items that
others leave, and a writer there puts to another node.
"""

import threading
import time
from collections import Counter

from tests.bugs import rig

k = rig.Cluster(6, 16, **rig.LEAN)
pairs = {tuple(sorted(chain, key=k.nodes.index)) for chain in k.chains()}


def beside(node):
    return k.client_on(k.nodes.index(node))


def count(node, queue, figure):
    return sum(each[figure] for each in node.stats()["queues"] if each["name"] == queue)


def put_stays_on(node):
    before = count(node, "items", "ready")
    with beside(node) as client:
        client.queue("items").put(b"item")
    return count(node, "items", "ready") > before


def take(client):
    client.queue("empty").take(1, wait=600).done()


# A slow put is made elsewhere, so one unbroken run is enough.
puts_stay = rig.until(lambda: all(put_stays_on(node) for node in 2 * k.nodes), 20)

takers = [threading.Thread(target=take, args=[beside(node)]) for node in k.nodes]
for taker in takers:
    taker.start()
at_home = rig.until(lambda: all(count(node, "empty", "takers") == 1 for node in k.nodes), 20)
while any(taker.is_alive() for taker in takers):
    k.c.queue("empty").put(b"end")


def take_a_share(client, kind):
    while not ended.is_set():
        taken.extend(kind for _ in client.queue("shared").take(1, wait=1).done())


ended, taken = threading.Event(), []
for pair in pairs:
    for kind, node in zip(["first", "second"], pair, strict=True):
        threading.Thread(target=take_a_share, args=[beside(node), kind]).start()
while len(taken) < 600:
    k.c.queue("shared").put(bytes(32 << 10), wait=60)
    time.sleep(0.005)
ended.set()
shares = Counter(taken)
rig.verdict(
    not (puts_stay and at_home) or min(shares["first"], shares["second"]) < len(taken) / 4,
    f"puts stay on their host: {bool(puts_stay)}; takers wait there: {bool(at_home)}, "
    f"and got {dict(shares)}",
)
