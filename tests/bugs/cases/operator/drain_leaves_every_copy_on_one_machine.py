"""Machine A runs two nodes and machine B one. Draining B's node succeeds with no warning, and
`Copies missing` is 0, though every copy is now on A. Losing A loses everything. --control: one
of A's nodes is drained instead.
"""

import time

from tests.bugs import rig

k = rig.Cluster(3, 32, hosts="AAB")
expected = {f"k{i}": rig.value(f"k{i}") for i in range(500)}
k.c.put_many(expected, keep=True)
drain = k.cli("drain", k.nodes[0 if rig.CONTROL else 2].address)
said = drain.stdout + drain.stderr
rig.say("drain exits with", drain.returncode, repr(said), k.brief())
warned = (
    drain.returncode != 0
    or k.view()["copies_missing"]
    or "host" in said.lower()
    or "machine" in said.lower()
)
rig.say(
    "log lines on hosts:",
    [line for n in k.nodes for line in n.logged().splitlines() if "warn" in line][:4],
)
for node in k.nodes[:2]:
    node.lose()
time.sleep(3)
unread = len(expected) - rig.tally(k.client(timeout=3), expected).get("right", 0)
rig.verdict(
    unread and not warned,
    f"{unread} of {len(expected)} kept keys are gone with one machine; "
    f"the drain {'warned' if warned else 'gave no warning'}",
)
