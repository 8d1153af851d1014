"""One flipped bit in one copy of one shard makes weights unfetchable on that host, though the other
copy is intact.

Three nodes with segments, two copies. One bit of a shard is flipped in the segment of the
sampler's own node. A plain get of that shard's key passes over the damage. weights.fetch and
`leasehold weights fetch` should too.
--control flips the bit back before the reads.
"""

import mmap
import os
import subprocess
from pathlib import Path

import leasehold
from leasehold import weights
from tests.bugs import rig


def main():
    cluster = rig.Cluster(3, 128, socket_dir="none")
    os.environ["LEASEHOLD_HOST"] = "h0"
    c, model, file = (
        leasehold.Client(cluster.addresses),
        os.urandom(16 * rig.MiB),
        rig.folder() + "/model",
    )
    Path(file).write_bytes(model)
    subprocess.run(
        [rig.BINARY, "weights", "publish", "policy", file, "--address", cluster.addresses],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    for key in (each.key for each in c.scan("policy/.sets/")):
        with c.lease(key) as lease:
            if lease.node == cluster.nodes[0].address:
                shard, at = lease.read(), lease.address[0][0]
                break
    with open(cluster.nodes[0].segment, "r+b") as segment, mmap.mmap(segment.fileno(), 0) as memory:
        assert memory[at : at + 16] == shard[:16]
        for _ in range(2 if rig.CONTROL else 1):
            memory[at] ^= 1
    if c.get(key) != shard:
        return False, "even a plain get failed"
    failed, why = 0, ""
    for _ in range(3):
        try:
            assert (
                weights.fetch(leasehold.Client(cluster.addresses), "policy").state.tobytes()
                == model
            )
        except leasehold.Error as error:
            failed, why = failed + 1, f" ({error})"
    command = subprocess.run(
        [rig.BINARY, "weights", "fetch", "policy", file + ".out", "--address", cluster.addresses],
        capture_output=True,
        text=True,
        check=False,
    )
    return not failed and command.returncode == 0, (
        f"get of the shard works; {failed} of 3 new clients could not fetch{why}; "
        f"the command exits {command.returncode} {command.stderr.strip()}"
    )


rig.run(main)
