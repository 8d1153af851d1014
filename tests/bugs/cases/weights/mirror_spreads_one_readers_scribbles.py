"""What one sampler writes to its own tensor during its fetch is served to other samplers as the
weights.

Two nodes on two "hosts" (network namespaces). On one, process A fetches half of the columns of a
matrix while a thread of its own goes on updating that tensor in place, as a Hogwild learner
does; A's own copy is its own affair. Once A is done, process B fetches the same columns into
private memory that nothing else touches, and must get what was published.
--control stops A's thread during the fetch.
"""

import os
import subprocess
import sys
import threading
import time

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig
from tests.rig.etcd import etcd_command

SHAPE, ROUNDS = (4096, 2048), 50


def published(step):
    return np.random.default_rng(step).random(SHAPE, np.float32)


def sampler(addresses, name):
    c, own = leasehold.Client(addresses), np.zeros((SHAPE[0], SHAPE[1] // 2), np.float32)
    rig.say("ready")
    for _ in sys.stdin:
        done = threading.Event()

        def learn():
            while not done.is_set():
                np.subtract(own, 0.001, out=own)

        learner = threading.Thread(target=learn)
        if name == "A" and not rig.CONTROL:
            learner.start()
        new = weights.fetch(c, "policy", into={"w": weights.Shard(own, SHAPE, (0, 0))})
        done.set()
        if learner.ident:
            learner.join()
        rig.say(int((own != published(new.step)[:, : SHAPE[1] // 2]).sum()))


def main():
    far = rig.spawn("unshare", "--net", "sleep", "600")
    while os.readlink(f"/proc/{far.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
        time.sleep(0.01)
    there = ["nsenter", "-t", str(far.pid), "-n"]
    subprocess.run(
        f"ip link set lo up && ip link add near type veth peer name far netns {far.pid} && "
        f"ip addr add 10.9.0.1/24 dev near && ip link set near up && {' '.join(there)} sh -c "
        "'ip link set lo up && ip addr add 10.9.0.2/24 dev far && ip link set far up'",
        shell=True,
        check=True,
    )
    etcd, quiet = "http://10.9.0.1:2379", {"stderr": subprocess.DEVNULL}
    rig.spawn(*etcd_command(etcd, rig.folder(), {"default": "http://127.0.0.1:2380"}), **quiet)
    rig.init(etcd=etcd).wait(60)
    nodes = [
        rig.spawn(
            *prefix,
            rig.BINARY,
            "serve",
            "--listen",
            f"10.9.0.{i}:7400",
            "--allow-unauthenticated",
            "--memory",
            "256MiB",
            "--etcd",
            etcd,
            "--copies",
            "1",
            "--host",
            f"h{i}",
            "--socket-dir",
            "none",
            stdout=subprocess.PIPE,
            bufsize=0,
            **quiet,
        )
        for i, prefix in ((1, []), (2, there))
    ]
    addresses = ",".join(map(rig.ready, nodes))
    c = leasehold.Client(addresses)
    a, b = (
        rig.role("sampler", addresses, name, env={**os.environ, "LEASEHOLD_HOST": "h1"})
        for name in "AB"
    )
    rig.ready(a), rig.ready(b)
    time.sleep(3)  # For the partitions to spread.
    wrong, mirrored = [], False
    for step in range(ROUNDS):
        weights.publish(c, "policy", {"w": published(step)}, step=step)
        rig.tell(a), int(rig.hear(a, 30))
        rig.tell(b), wrong.append(int(rig.hear(b, 30)))
        mirrored |= any(each["mirror_objects"] for each in c.stats())
    if not mirrored:
        raise RuntimeError("nothing was mirrored")
    rig.say("B's wrong elements in each round:", wrong)
    return (
        not any(wrong),
        f"{sum(map(bool, wrong))} of {ROUNDS} fetches by the untouched sampler returned values "
        f"that were never published",
    )


rig.run(main, {"sampler": sampler})
