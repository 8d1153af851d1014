"""`get_into` gives the number of bytes read, but the tensor has none of them (A19).

A loader awaits `get_into(key, tensor, wait=)`. Meanwhile the tensor is moved to shared memory, as
sending it to another process does. Then the key is put. Either the move or the get must raise, or
the tensor must have the value.
--control moves the tensor before the call.
"""

# marks: open

import asyncio

import torch

import leasehold
from leasehold import aio
from tests.bugs import rig

SIZE = 100_000


async def main():
    async with aio.AsyncClient(rig.Node(32).address) as client:
        tensor = torch.zeros(SIZE, dtype=torch.uint8)
        if rig.CONTROL:
            tensor.share_memory_()
        get = asyncio.create_task(client.get_into("batch", tensor, wait=5))
        await asyncio.sleep(0.1)
        try:
            tensor.share_memory_()
            await client.put("batch", b"\7" * SIZE, reads=1)
            size = await get
        except (RuntimeError, leasehold.Error) as error:
            return True, f"it was refused: {error}"
        wrong, stays = int((tensor != 7).sum()), await client.contains("batch")
        return not wrong, f"get_into gave {size}; {wrong} bytes are wrong; still stored: {stays}"


rig.run(lambda: asyncio.run(main()))
