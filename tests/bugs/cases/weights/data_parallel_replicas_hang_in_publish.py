"""No fault. Four ranks train two data-parallel replicas of a model with tensor parallelism, and
every rank calls `weights.publish(c, "policy", model.state_dict(), ...)` as docs/guides/weights.md
says. By default the ranks are those of the DTensors' mesh, so there are two ranks 0, which
overwrite each other's call and take each other's ranks. Ranks then hang for `timeout` (2 s here,
120 s by default) and raise. --control: each passes its global rank and world_size.
"""

import os
import subprocess

from tests.bugs import rig

RANK = """
import sys, torch, torch.distributed as dist, leasehold
from leasehold import weights
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor.parallel import ColwiseParallel, parallelize_module
rank, address, meeting = int(sys.argv[1]), sys.argv[2], sys.argv[3]
control, steps = sys.argv[4] == "True", int(sys.argv[5])
dist.init_process_group("gloo", init_method="file://" + meeting, rank=rank, world_size=4)
mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("dp", "tp"))
torch.manual_seed(0)
model = torch.nn.Sequential(torch.nn.Linear(64, 64))
model = parallelize_module(model, mesh["tp"], {"0": ColwiseParallel()})
c = leasehold.Client(address)
ranks = {"rank": rank, "world_size": 4} if control else {}
for step in range(steps):
    dist.barrier()
    try:
        weights.publish(c, "policy", model.state_dict(), step=step, run="1", timeout=2, **ranks)
    except leasehold.Unavailable as error:
        print(step, f"rank {rank}: {error}", flush=True)
dist.destroy_process_group()
"""
node, STEPS = rig.Node(64), 12
ranks = [
    rig.python(
        RANK,
        rank,
        node.address,
        "/dev/shm/meeting",
        rig.CONTROL,
        STEPS,
        stdout=subprocess.PIPE,
        text=True,
        env=os.environ | {"GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"},
    )
    for rank in range(4)
]
errors = [line.split(" ", 1) for rank in ranks for line in rank.communicate()[0].splitlines()]
if any(rank.returncode for rank in ranks):
    rig.setup_failed("a rank crashed")
for _step, error in errors[:1] + errors[-1:]:
    rig.say(error)
failed = len({step for step, _ in errors})
rig.verdict(failed > 0, f"in {failed} of {STEPS} steps a rank's publish raised, with no fault")
