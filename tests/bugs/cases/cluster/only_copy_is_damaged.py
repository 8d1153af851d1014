"""A key is damaged where it has no other copy: with --copies 1, and on a node with no etcd. Its
partition must stay closed through restarts, while others serve. `leasehold recover` opens it, and
only that key is gone. --control damages nothing.
"""

import subprocess
import warnings

import leasehold as lh
from tests.bugs import rig

KEY = "{a}: a key of which there is one"
BESIDE, ELSEWHERE = {"{a}/beside": b"1"}, {"{c}/elsewhere": b"2"}
ITEMS = {b"%d" % n for n in range(500)}


def take_all(node):
    queue, taken = node.client().queue("q"), set()
    while batch := queue.take(100, wait=3):
        taken |= set(map(bytes, batch.values))
        batch.done()
    return taken


def answered(client):
    """The calls that did not fail."""
    calls = {
        "get": lambda: client.get(KEY),
        "contains": lambda: client.contains(KEY),
        "if_absent": lambda: client.put(KEY, b"other", if_absent=True),
        "remove": lambda: client.remove(KEY),
        "list": lambda: client.list("{a}:"),
        "remove_prefix": lambda: client.remove_prefix("{a}:"),
    }
    for name, call in calls.items():
        try:
            yield name, call()
        except (lh.Unavailable, lh.PartialListing):
            continue


warnings.simplefilter("error", lh.PartialListing)
for node in (
    rig.Cluster(1, 16, copies=1, lease_ttl="1s", **rig.LEAN).nodes[0],
    rig.Node(16, lease_ttl="1s", **rig.LEAN),
):
    node.client().put_many({KEY: b"value"} | BESIDE | ELSEWHERE, keep=True)
    queue = node.client().queue("q")
    for item in ITEMS:
        queue.put(item)
    if rig.CONTROL:
        continue
    node.damage(KEY)
    reads = rig.tally(node.client(timeout=1), {KEY: b"value"})
    if not reads["Unavailable"] or not rig.until(node.exited_for_damage, 20):
        rig.verdict(True, f"the damaged node: {reads}")
    node.start().kill()
    node.start()
    if wrong := dict(answered(node.client(timeout=0.5))):
        rig.verdict(True, f"after its restarts: {wrong}")
    if not rig.tally(node.client(), ELSEWHERE)["right"]:
        rig.verdict(True, f"another shard is closed too: {node.tail()}")
    if len(taken := take_all(node)) < 0.9 * len(ITEMS):
        rig.verdict(True, f"only {len(taken)} items of other shards were taken")
    subprocess.run([rig.BINARY, "recover", "--address", node.address], check=True, timeout=60)
    if taken | take_all(node) != ITEMS:
        rig.verdict(True, "items of the damaged shard are gone")
    for _ in range(2):
        reads = rig.tally(node.client(), {KEY: None} | BESIDE | ELSEWHERE)
        if reads["right"] != 3:
            rig.verdict(True, f"after recover: {reads}")
        node.kill()
        node.start()
rig.verdict(False, "closed until recover")
