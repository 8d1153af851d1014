"""In verl, one failed read of a sampler stops generation for good, though the weights are intact.

The trainer has published, and gone on. The node is killed as a sampler reads, and is back with all
its objects 25 s later, far within the `sync_timeout` of 1800 s. The engine raises, and never tries
again. It sets `support_publish_weights`, so verl 0.10 tells nobody, never resumes generation, and
raises that same error at each later sync. Stand-ins replace the two modules of verl that the engine
imports.
--control leaves the node running.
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


def sampler(address):
    async def load():
        names = []
        async for name, _ in engine(address, False).receive_weights(1):
            if not names:
                rig.say("ready")
                input()
            names.append(name)
        return f"loaded {len(set(names))}"

    try:
        rig.say(asyncio.run(load()))
    except Exception as error:
        rig.say(repr(error)[:100])


def main():
    node = rig.Node(256)
    trainer = engine(node.address, True)
    asyncio.run(trainer.send_weights(((f"w{i}", np.full(3 << 20, i)) for i in range(4)), 1))
    reader = rig.role("sampler", node.address)
    rig.ready(reader)
    if not rig.CONTROL:
        node.kill()
    rig.tell(reader)
    if not rig.CONTROL:
        time.sleep(25)
        node.start()
    said = rig.hear(reader, 40)
    is_reported = said is not None and not trainer.support_publish_weights
    return said == "loaded 4" or is_reported, f"with the node back, the sampler has said: {said}"


rig.run(main, {"sampler": sampler})
