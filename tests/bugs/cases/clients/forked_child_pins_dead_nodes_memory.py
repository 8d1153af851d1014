"""A forked worker keeps all of a killed node's memory for as long as the worker lives.

The parent has used a node on its host, and forks a worker, as a DataLoader with persistent
workers does. The node (no --segment, the default) is killed and started again. The parent lets
go of the old memory in 2 s. The worker never does, though it goes on using the client. In the
control the parent forks before its first call.
"""

import contextlib
import multiprocessing
import os
import time
from pathlib import Path

import leasehold as lh
from tests.bugs import rig


def segments(pid):
    """The inodes of the nodes' memory that the process maps."""
    maps = Path(f"/proc/{pid}/maps").read_text().splitlines()
    return {line.split()[4] for line in maps if "/leasehold-" in line and "(deleted)" in line}


def work():
    while True:
        with contextlib.suppress(lh.Error):
            c.get("shard/1")
        time.sleep(0.1)


node = rig.Node(512, segment=None)
c = lh.Client(node.address)
worker = multiprocessing.get_context("fork").Process(target=work, daemon=True)
if rig.CONTROL:
    worker.start()
c.put_many({f"shard/{i}": bytes(1 << 20) for i in range(500)})
if not rig.CONTROL:
    worker.start()
time.sleep(0.5)
old = segments(os.getpid())
if len(old) != 1:
    rig.setup_failed("the client does not use shared memory")
node.kill()
time.sleep(5)
node.start()
time.sleep(5)
holders = [
    name
    for name, pid in (("the parent", os.getpid()), ("the worker", worker.pid))
    if old & segments(pid)
]
worker.kill()
rig.verdict(
    holders,
    f"10 s after the kill, the dead node's 512 MiB is still mapped by: "
    f"{', '.join(holders) or 'nobody'}",
)
