"""In verl, an outage of 15 s while the trainer sends fails the sync.

The manual has `sync_timeout`, 1800: "Seconds that a sync may take, through any outage
of the cluster". The trainer gathers each tensor at one address, as a caching allocator has it do.
The node is killed between two tensors, and is back with its objects 15 s later. Only the sampler's
side was taught to outlast that. Stand-ins replace the two modules of verl that the engine imports.
--control has the node away for 2 s.
"""

import asyncio
import sys
import time
import types

import numpy as np

from tests.bugs import rig


def engine(address, is_master):
    have = types.SimpleNamespace
    sys.modules["verl.checkpoint_engine.base"] = have(
        CheckpointEngine=object, CheckpointEngineRegistry=have(register=lambda _: lambda cls: cls)
    )
    sys.modules["verl.utils.device"] = have(
        get_device_name=lambda: "cpu", get_torch_device=lambda: have(is_available=lambda: False)
    )
    from leasehold.verl import LeaseholdCheckpointEngine

    own = LeaseholdCheckpointEngine(1, is_master, addresses=address)
    own.init_process_group("sync")
    return own


def worker(address, side):
    own = engine(address, side == "trainer")

    def gathered():
        buffer = np.empty(5 << 20, np.float32)
        for i in range(4):
            if i == 1:
                rig.say("ready")
                input()
            buffer[:] = i
            yield f"w{i}", buffer

    async def sync():
        if side == "trainer":
            await own.send_weights(gathered(), 1)
            return "sent"
        return f"loaded {len([name async for name, _ in own.receive_weights(1)])}"

    try:
        rig.say(asyncio.run(sync()))
    except Exception as error:
        rig.say(repr(error)[:70])


def main():
    node = rig.Node(256)
    workers = [rig.role("worker", node.address, side) for side in ("trainer", "sampler")]
    rig.ready(workers[0])
    node.kill()
    rig.tell(workers[0])
    time.sleep(2 if rig.CONTROL else 15)
    node.start()
    said = [rig.hear(each, 15) for each in workers]
    return said == ["sent", "loaded 4"], f"trainer: {said[0]}; sampler: {said[1] or 'still waits'}"


rig.run(main, {"worker": worker})
