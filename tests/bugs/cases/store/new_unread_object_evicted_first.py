"""Default settings, no fault. Eight processes each put a rollout and read it 17 puts later, on a
full node of 20,000 objects. Each run of them leaves its last 17 unread. As those age out,
rollouts that are a millisecond old are evicted unread. --control: the last 17 are read too, so
nothing is abandoned.
"""

import multiprocessing

import leasehold as lh
from tests.bugs import rig

LAG, SIZE, PUTS = 17, 26_003, 12_000
node = rig.Node(512)


def relay(name):
    c, data, lost = lh.Client(node.address), rig.value(name, SIZE), 0
    for n in range(PUTS + (LAG if rig.CONTROL else 0)):
        if n < PUTS:
            c.put(f"{name}/{n}", data)
        if n >= LAG:
            lost += c.get(f"{name}/{n - LAG}") != data
    return lost


with multiprocessing.get_context("fork").Pool(8) as pool:
    lost = sum(sum(pool.map(relay, [f"{turn}-{i}" for i in range(8)], 1)) for turn in range(12))
rig.verdict(
    lost,
    f"{lost} rollouts were evicted within {LAG} of their writer's puts, "
    f"beside {node.stats()['objects']} older objects",
)
