"""A job opens all the connections that a node will take. Looks for another job, or an operator,
that cannot connect. --control opens one.
"""

import contextlib

import leasehold
from tests.bugs import rig

from ._secret import use_a_secret
from ._wire import JobConnection

use_a_secret()
node = rig.Node(64, max_connections=128, **rig.LEAN)
with node.client() as c:
    secrets = {prefix: c.create_job(prefix, limit=rig.MiB) for prefix in ("a/", "b/")}
held = []
for _ in range(1 if rig.CONTROL else 200):
    with contextlib.suppress(OSError):
        held.append(JobConnection(node.address, secrets["a/"]))
try:
    node.client(secret=secrets["b/"], timeout=3).put("b/key", b"value")
    node.client().remove_job("a/")
except leasehold.Unavailable as error:
    rig.verdict(True, f"beside {len(held)} connections: {error!r}")
rig.verdict(False, f"the others are served beside {len(held)} connections")
