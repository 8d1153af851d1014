"""A trainer of two ranks that is started again on the store of its last run, as torchrun may do."""

import subprocess
import time

import leasehold
from leasehold import weights
from tests.bugs import rig

# As with NCCL, making this group waits for no other rank.
RANK = """
import sys, numpy, leasehold, torch.distributed as dist
import torch.testing._internal.distributed.fake_pg
from leasehold import weights
address, path, run, rank = *sys.argv[1:3], int(sys.argv[3]), int(sys.argv[4])
dist.init_process_group("fake", store=dist.FileStore(path), rank=rank, world_size=2)
print("up", flush=True)
if not sys.stdin.readline():
    sys.exit()
part = weights.Shard(numpy.full(1000, run), global_shape=(2000,), offset=(1000 * rank,))
try:
    c = leasehold.Client(address)
    seat = {"step": 7, "rank": rank, "world_size": 2}
    try:
        version = weights.publish(c, "policy", [part], **seat)
    except leasehold.InvalidArgument:  # It names its run only if it is made to.
        version = weights.publish(c, "policy", [part], run=str(run), **seat)
    print(version, flush=True)
except leasehold.Unavailable as error:
    print(error, flush=True)
"""


def run(survivor: int, publishes_late: bool) -> None:
    node, store = rig.Node(64), f"{rig.folder()}/store"
    client = leasehold.Client(node.address)

    def start(run, *ranks):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        started = [rig.python(RANK, node.address, store, run, rank, **pipes) for rank in ranks]
        if any(each.stdout.readline() != "up\n" for each in started):
            rig.setup_failed("a rank did not start")
        return started

    def publish(process):
        print(file=process.stdin, flush=True)

    [old] = start(1, survivor)
    if not publishes_late:
        publish(old)
        time.sleep(3)
    new = start(2, 0, 1)
    if publishes_late:
        publish(old)
    if rig.CONTROL:
        old.kill()
    publish(new[1 - survivor])
    if not rig.CONTROL:
        both_came = rig.until(
            lambda: len([*client.scan("policy/.came/")]) == 2 or client.contains("policy"), 60
        )
        if not both_came:
            rig.setup_failed("the two runs were not in publish together")
    if (got := weights.fetch(client, "policy", wait=3)) is None and survivor == 1:
        publish(new[1])
        got = weights.fetch(client, "policy", wait=30)
        if got is None:
            rig.verdict(True, "the new run published nothing")
    stale = 0 if got is None else int((got.state[0] != 2).sum())
    rig.verdict(stale > 0, f"{stale} of 2000 elements of the new run's set are the dead run's")
