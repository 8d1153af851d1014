"""A renewal that reaches a node which no longer heads the item is recorded there, and comes alive
at the next move.

Three nodes. h0 is restarted cleanly, and takes its partitions back while taker 1 holds their
items. Taker 1's next renewal goes by its old map to the stand-ins, which answer WrongNode but
keep the lease. Taker 1 hands everything back, and taker 2 takes it all. Then h0 is drained, with
every node up. The new heads refuse taker 2's leases, in the hand-over and in each renewal, for
the dead claim. When that ends, taker 3 gets the items that taker 2 holds.
--hidden: there is no taker 2; the handed-back items are out of reach for most of a TTL after the
drain.
--control: taker 1 makes one call after the move, so that its renewal goes by the new map.
"""

import sys
import time

from tests.bugs import rig

TTL, COUNT = 24, 200
cluster = rig.Cluster(3, 64, lease_ttl=f"{TTL}s", threads=2)
node, writer = cluster.nodes[0], cluster.client_on(0).queue("job/rollouts")
for _ in range(COUNT):
    writer.put(b"rollout")


def take_all(queue):
    batch = queue.take(COUNT, at_least=COUNT, wait=5)
    if len(batch) != COUNT:
        rig.setup_failed(f"a taker got {len(batch)} of {COUNT}")
    return batch


node.stop()
time.sleep(0.5)
client = cluster.client_on(1)
first, taken_at = take_all(client.queue("job/rollouts")), time.monotonic()
node.start()
cluster.settle()
if time.monotonic() - taken_at > TTL / 3 - 1:
    rig.missed_moment("the restart took too long")
if rig.CONTROL:
    for _ in range(3):
        client.contains("anything")
        time.sleep(0.1)
time.sleep(taken_at + TTL / 3 + 1 - time.monotonic())
first.hand_back()
time.sleep(0.3)
rig.say("taker 1 has renewed once, and handed back:", writer.stats())
hidden = "--hidden" in sys.argv
second = None if hidden else take_all(cluster.client_on(2).queue("job/rollouts"))
if cluster.cli("drain", node.address).returncode:
    rig.setup_failed("the drain failed")
rig.say("h0 is drained")
began, third = time.monotonic(), cluster.client_on(1).queue("job/rollouts")
batch = third.take(COUNT, at_least=COUNT, wait=TTL + 2)
took = time.monotonic() - began
if hidden:
    rig.verdict(took >= 3, f"items that nobody held came {took:.1f} s after the drain")
both = set(batch.keys) & set(second.keys)
rig.verdict(both, f"{len(both)} of {COUNT} items held by two live takers, with every node up")
