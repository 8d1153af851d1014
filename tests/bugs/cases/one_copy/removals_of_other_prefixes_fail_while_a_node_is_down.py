"""One job has once put a value with one copy. While a node is down, another job removes one small
prefix after another. Each removal leaves a mark in every single partition of that node, though the
map shows that the prefix has no such values, and no checkpoint can clear those marks. Once they
fill their room, every `remove_prefix` fails. --control: no value with one copy was ever put.
"""

import time

import leasehold
from tests.bugs import rig

from . import _held

REMOVALS = 300

cluster = rig.Cluster(3, 64, rejoin_wait="10m", **rig.LEAN)
client = cluster.client()
if not rig.CONTROL:
    client.remove(client.put_under("rollouts/", b"x", copies=1))
cluster.settle()
cluster.nodes[0].kill()
_held.await_down(cluster, cluster.nodes[0])

began = time.monotonic()
for step in range(REMOVALS):
    client.put(f"other/step{step}/result", b"x")
    try:
        client.remove_prefix(f"other/step{step}/")
    except leasehold.Unavailable as error:
        rig.verdict(True, f"removal {step + 1} failed at {time.monotonic() - began:.0f} s: {error}")
rig.verdict(False, f"{REMOVALS} removals took {time.monotonic() - began:.0f} s")
