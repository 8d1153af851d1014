"""A waiting get under aio.call loses 1,500 values of a key in a row to a quicker rival. Every loss
nests one more coroutine, so the await raises RecursionError with most of its wait left. The control
awaits the same get from an AsyncClient, which has the first value that the rival leaves.
"""

# marks: open

import asyncio
import subprocess
import time

from leasehold import aio
from tests.bugs import rig

LOSSES = 1500
RIVAL = """
import sys, leasehold
client = leasehold.Client(sys.argv[1])
for _ in sys.stdin:
    client.put("key", b"%d" % (int(client.get("key")) + 1), reads=1)
    print(flush=True)
"""


def decode(value):
    if int(value) < LOSSES:
        rig.tell(rival)
        rig.hear(rival, 30)
    return value


async def read():
    if rig.CONTROL:
        return await client.get_many(["key"], wait=60, decode=decode)
    return await aio.call(client.client.get_many, ["key"], wait=60, decode=decode)


node = rig.Node(32, **rig.LEAN)
client = aio.AsyncClient(node.address)
client.client.put("key", b"0", reads=1)
rival = rig.python(RIVAL, node.address, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
began = time.monotonic()
try:
    got = asyncio.run(read())
except RecursionError:
    rig.verdict(True, f"RecursionError after {time.monotonic() - began:.1f} s of a wait of 60 s")
rig.verdict(got == [None], f"the get gave {got}")
