"""`leasehold get` is writing out a `reads=1` object while the nodes restart in turn. It writes all
of it and exits with 0, but the read never counts, so the next reader gets the object too.
--control restarts nothing.
"""

# marks: open

import os
import subprocess

from tests.bugs import rig
from tests.bugs.rig import MiB

cluster = rig.Cluster(3, 32, lease_ttl="3s", **rig.LEAN)
value = os.urandom(12 * MiB)
cluster.c.put("rollout", value, reads=1)
get = rig.spawn(rig.BINARY, "get", "rollout", "-a", cluster.addresses, stdout=subprocess.PIPE)
written = get.stdout.read(MiB)
for node in [] if rig.CONTROL else cluster.nodes:
    node.stop()
    node.start()
written += get.stdout.read()
was_read = get.wait() == 0 and written == value
again = cluster.client().get("rollout") == value
rig.verdict(was_read == again, f"the command read it whole: {was_read}; so did the next: {again}")
