"""aio.call(client.get_many, ...) reads two reads=1 values. The second is replaced and so comes too
late, after the first has counted. The node pauses before the count of the newer value. The error
has no reason and no value, and its results have None for that key, though the newer value's read
lands. The control awaits the same batch on an AsyncClient.
"""

import asyncio
import concurrent.futures

import leasehold
from leasehold import aio
from tests.bugs import rig


def compete():
    rival.get("b")
    rival.put("b", b"newer", reads=1)


def decode(value):
    if value == b"older":
        other_thread.submit(compete).result()
    if value == b"newer":
        node.pause()
    return value


async def read():
    if rig.CONTROL:
        return await aio.AsyncClient(node.address, timeout=2).get_many(["a", "b"], decode=decode)
    return await aio.call(client.get_many, ["a", "b"], decode=decode)


node = rig.Node(32, **rig.LEAN)
client, rival = node.client(timeout=2), node.client()
other_thread = concurrent.futures.ThreadPoolExecutor(1)
client.put_many({"a": b"first", "b": b"older"}, reads=1)
try:
    rig.missed_moment(f"it gave {asyncio.run(read())}")
except leasehold.Unavailable as error:
    told = f"reason {error.reason}, value {error.value} and results {error.results}"
node.resume()
is_gone = rig.until(lambda: not rival.contains("b"), 5)
rig.verdict(is_gone and "b'newer'" not in told, f"the error had {told}; b is gone: {is_gone}")
