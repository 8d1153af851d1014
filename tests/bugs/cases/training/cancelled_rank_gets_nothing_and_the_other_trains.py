"""Two ranks of a gloo group await a take together, each under `asyncio.wait_for` of 1 s. One comes
4 s late. Looks for a take that outlasts its cancellation, or gives items to only one of them.
--control has both come at once.
"""

# marks: open

import asyncio
import json
import sys
import time

from leasehold import aio
from tests.bugs import rig


def rank(address, folder, number):
    import torch.distributed as dist

    async def take():
        queue = aio.AsyncClient(address).queue("job/groups")
        try:
            taking = queue.take(4, at_least=4, wait=30, group=dist.group.WORLD)
            return sum(await (await asyncio.wait_for(taking, 1)).done())
        except asyncio.TimeoutError:
            return 0

    dist.init_process_group("gloo", f"file://{folder}/meet", rank=int(number), world_size=2)
    dist.barrier()
    time.sleep(0 if rig.CONTROL else 4 * int(number))
    began = time.monotonic()
    rig.say(json.dumps([asyncio.run(take()), round(time.monotonic() - began, 1)]))
    sys.stdin.read()


def main():
    node, folder = rig.Node(64), rig.folder()
    node.client().queue("job/groups").put_many([b"x"] * 20)
    ranks = [rig.role("rank", node.address, folder, number) for number in range(2)]
    counts, seconds = zip(*(json.loads(rig.hear(each, 60)) for each in ranks), strict=True)
    return len({*counts}) == 1 and max(seconds) < 3, f"the ranks got {counts} items, in {seconds} s"


rig.run(main, {"rank": rank})
