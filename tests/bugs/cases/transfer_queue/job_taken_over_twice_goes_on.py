"""A job that had itself loaded the checkpoint is not failed by the next load, in workers that have
been idle.

Job A saves with include_storage=False and ends. Job B loads that, and starts a worker. Job C
loads it too, which must make B's calls fail. B's worker then puts a sample: the put is
confirmed, and goes to B's abandoned first prefix, where nobody can read it and B's tq.close()
leaves it. --control has the worker make one call before C's load.
"""

# marks: cores=2

import sys
import time

import ray
import torch
import transfer_queue as tq
from omegaconf import OmegaConf

import leasehold.transfer_queue
from bench.python import offline
from tests.bugs import rig


def start(addresses):
    tq.init(
        OmegaConf.create(
            {"backend": {"storage_backend": "Leasehold", "Leasehold": {"addresses": addresses}}}
        )
    )


@ray.remote(num_cpus=0)
class Worker:
    def __init__(self):
        tq.init()

    def put(self, key):
        try:
            tq.kv_put(key, "train", {"x": torch.ones(1000)})
            return "confirmed"
        except Exception as error:
            return f"refused ({type(error).__name__})"


def job_c(addresses, folder):
    with offline.ray_instance():
        start(addresses)
        rig.say("ready")
        sys.stdin.readline()
        tq.load_checkpoint(f"{folder}/saved")
        rig.say("ready")
        tq.close()


def main():
    addresses, folder = rig.Node(64, segment=None).address, rig.folder()
    c = rig.role("job_c", addresses, folder)
    with offline.ray_instance():
        start(addresses)  # Job A.
        tq.kv_put("a", "train", {"x": torch.ones(1000)})
        tq.save_checkpoint(f"{folder}/saved", include_storage=False)
        tq.close()
        while ray.util.list_named_actors(all_namespaces=True):
            time.sleep(0.1)
        before = {each.key for each in leasehold.Client(addresses).scan()}
        start(addresses)  # Job B.
        try:
            tq.load_checkpoint(f"{folder}/saved")
            worker = Worker.remote()
            ray.get(worker.put.remote("early") if rig.CONTROL else worker.__ray_ready__.remote())
            rig.ready(c), rig.tell(c), rig.ready(c)
            put = ray.get(worker.put.remote("late"))
        finally:
            tq.close()
    c.wait(30)
    left = [
        each.key
        for each in leasehold.Client(addresses).scan()
        if "{" in each.key and each.key not in before
    ]
    return (
        put != "confirmed",
        f"the taken-over job's put was {put}; "
        f"{len(left)} sample outside the checkpoint is left after tq.close()",
    )


rig.run(main, {"job_c": job_c})
