"""A node has `reads=1` objects whose reader crashed long ago, and a few kept keys. A save that is
larger than the whole node is loaded over them. Looks for a load that removes the prefix, and only
then fails. --control has no such reader.
"""

# marks: open

import time

import leasehold
from tests.bugs import rig

source, node, folder = rig.Node(256).client(), rig.Node(64, lease_ttl="2s"), rig.folder()
rig.keep_all(source, [f"job/old/{n}" for n in range(80 * 16)], 64 * rig.KiB)
source.save("job/", folder)
c, rollouts = node.client(), [f"job/rollout/{n}" for n in range(40 * 16)]
kept = rig.keep_all(c, [f"job/kept/{n}" for n in range(100)], 100)
rig.fill(c, rollouts, bytes(64 * rig.KiB), reads=1)
for lease in [] if rig.CONTROL else c.lease_many(rollouts):
    lease.abandon()
time.sleep(6)
try:
    outcome = c.load(folder, replace=True)
except leasehold.Full as error:
    outcome = repr(error)
after = rig.tally(c, kept)
rig.verdict(after["right"] < len(kept), f"{dict(after)} after {outcome}")
