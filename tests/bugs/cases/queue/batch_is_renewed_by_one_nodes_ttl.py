"""Two nodes differ in --lease-ttl (30 s and 2 s), as during a rolling change of it. A batch with
items of both is renewed by one node's TTL, so the other's items go to a second taker while the
first holds them. --control: both have 2 s.
"""

import time

from tests.bugs import rig

k = rig.Cluster(2, 32, each=lambda i: {"lease_ttl": "2s" if i or rig.CONTROL else "30s"})
held = {}
for n in range(8):
    for _ in range(16):
        with k.client() as writer:
            writer.queue(f"q{n}").put(b"item")
    time.sleep(0.05)
for n in range(8):
    held[n] = k.client().queue(f"q{n}").take(16, at_least=16, wait=3)
time.sleep(4.5)
twice = [len(set(k.c.queue(f"q{n}").take(16, wait=0.2).keys) & set(held[n].keys)) for n in held]
rig.say("by batch:", twice)
rig.verdict(
    sum(twice),
    f"{sum(twice)} of {sum(len(b.keys) for b in held.values())} held items went to a second taker",
)
