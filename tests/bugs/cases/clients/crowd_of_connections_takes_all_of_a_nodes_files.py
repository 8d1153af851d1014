"""Clients take every file that a node may have, so that it can no longer reach its peers or etcd.

The node may have 300 files, and 400 clients connect. The rest must be refused with the cause, and
the node must have files to spare. The control has 100 clients.
"""

import os
import resource

import leasehold
from tests.bugs import rig

LIMIT = 300
node = rig.Node(32, **rig.FEW_THREADS)
pid = node.process.pid
resource.prlimit(pid, resource.RLIMIT_NOFILE, (LIMIT, LIMIT))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
clients, refusal = [], None
while len(clients) < (100 if rig.CONTROL else 400) and refusal is None:
    client = leasehold.Client(node.address, transport="tcp", timeout=5)
    try:
        client.contains("key")
        clients.append(client)
    except leasehold.Unavailable as error:
        refusal = str(error)
spare = LIMIT - len(os.listdir(f"/proc/{pid}/fd"))
rig.verdict(
    spare < 16 or (refusal is not None and "open files" not in refusal),
    f"{len(clients)} clients were served, {spare} files are left, and the next heard: {refusal}",
)
