"""Loading a default checkpoint's halves controller first removes the saving job's samples.

No fault. Job A saves a default checkpoint and goes on. Job B, on the same cluster, loads it through
its client: the controller, and then the storage, an order that the backend says it supports.
A must keep its samples. --control loads the storage first.
"""

# marks: cores=2

import torch
import transfer_queue as tq
from omegaconf import OmegaConf
from tensordict import TensorDict

import leasehold.transfer_queue  # noqa: F401
from bench.python import offline
from tests.bugs import rig


def read(key):
    try:
        return int(tq.kv_batch_get(key, "train")["x"][0][0])
    except Exception as error:
        return type(error).__name__


def put(keys, number):
    rows = torch.full((len(keys), 4), number)
    tq.kv_batch_put(keys, "train", TensorDict({"x": rows}, [len(keys)]))


def other_job(addresses, folder):
    backend = {"storage_backend": "Leasehold", "Leasehold": {"addresses": addresses}}
    with offline.ray_instance():
        tq.init(OmegaConf.create({"backend": backend}))
        client = tq.get_client()
        if rig.CONTROL:
            client.load_storage_checkpoint(folder)
        client.load_controller_checkpoint(f"{folder}/controller_state.pkl")
        if not rig.CONTROL:
            client.load_storage_checkpoint(folder)
        rig.say("B reads", read("before"))
        tq.close()


def main():
    folder, addresses = f"{rig.folder()}/saved", rig.up(3, 64)
    backend = {"storage_backend": "Leasehold", "Leasehold": {"addresses": addresses}}
    with offline.ray_instance():
        tq.init(OmegaConf.create({"backend": backend}))
        put(["before"], 1)
        tq.save_checkpoint(folder)
        put(["after"], 2)
        other = rig.role("other", addresses, folder)
        rig.say(other.stdout.read().decode()[-200:])
        if other.wait():
            rig.setup_failed("job B failed")
        got = read("before"), read("after")
        tq.close()
    return got == (1, 2), f"after job B's load, job A's samples read as {got}"


rig.run(main, {"other": other_job})
