"""Six nodes are three pairs. A taker on a tail's host waits at the tail, and gets only the items
that others leave. A writer there puts to another pair, which fills first.
--control uses the heads' hosts.
"""

import threading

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
rig.verdict(
    not (puts_stay and at_heads),
    f"puts stay in their host's pair: {bool(puts_stay)}; takers wait at heads: {bool(at_heads)}",
)
