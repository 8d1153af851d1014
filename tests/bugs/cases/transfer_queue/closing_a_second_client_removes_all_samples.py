"""closing, or just dropping, a second client in the job's first process removes every sample of the
job.

The driver puts 64 samples through tq.kv_batch_put. It then reads them once through a client of
its own (TransferQueue's low-level API): first a TransferQueueClient that it closes, and then,
with 64 new samples, an AsyncTransferQueueClient that it only lets go of. `tq.close()` has not
been called.
--control keeps the clients. --built-in runs the same steps on TransferQueue's SimpleStorage.
"""

# marks: cores=2

import asyncio
import gc
import sys
import time

import ray
import torch
import transfer_queue as tq
from omegaconf import OmegaConf
from tensordict import TensorDict
from transfer_queue.client import AsyncTransferQueueClient, TransferQueueClient

import leasehold.transfer_queue  # noqa: F401
from bench.python import offline
from tests.bugs import rig

KEYS, SENT = [f"k{i}" for i in range(64)], torch.arange(64)


def make(cls, conf):
    client = cls("evaluator", conf.controller.zmq_info)
    name = conf.backend.storage_backend
    client.initialize_storage_manager(manager_type=name, config=conf.backend[name])
    return client


def closed(conf):
    client = make(TransferQueueClient, conf)
    assert torch.equal(client.get_data(client.kv_retrieve_meta(KEYS, "train"))["x"], SENT)
    return client if rig.CONTROL else client.close()


def dropped(conf):
    async def read():
        client = make(AsyncTransferQueueClient, conf)
        meta = await client.async_kv_retrieve_meta(KEYS, "train")
        assert torch.equal((await client.async_get_data(meta))["x"], SENT)
        return client if rig.CONTROL else None

    return asyncio.run(read())


def main():
    backend = {"storage_backend": "Leasehold", "Leasehold": {"addresses": rig.up(3, 64)}}
    lost = {closed: 0, dropped: 0}
    with offline.ray_instance():
        for use in lost:
            conf = tq.init(
                None if "--built-in" in sys.argv else OmegaConf.create({"backend": backend})
            )
            try:
                tq.kv_batch_put(KEYS, "train", TensorDict({"x": SENT}, [64]))
                kept = use(conf)
                gc.collect()  # As Python does by itself, sooner or later.
                for key, value in zip(KEYS, SENT, strict=False):
                    try:
                        lost[use] += not torch.equal(tq.kv_batch_get(key, "train")["x"][0], value)
                    except Exception as error:
                        lost[use] += 1
                        if lost[use] == 1:
                            rig.say(f"{use.__name__}: {type(error).__name__}: {error}")
                if kept:
                    kept.close()
            finally:
                tq.close()
            while ray.util.list_named_actors(all_namespaces=True):
                time.sleep(0.1)
    return not any(
        lost.values()
    ), f"confirmed samples lost: {lost[closed]} of 64 by a close, {lost[dropped]} of 64 by a drop"


rig.run(main)
