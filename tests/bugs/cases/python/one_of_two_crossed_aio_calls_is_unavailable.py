"""Two functions under aio.call read the same two reads=1 keys, in opposite orders. Each holds its
first until it returns. Looks for one that is Unavailable. --control gives the keys reads=2.
"""

# marks: open, racing

import asyncio
import threading

from leasehold import aio
from tests.bugs import rig

node, both_have_one = rig.Node(32, **rig.LEAN), threading.Barrier(2, timeout=60)
node.client().put_many({"a": b"a", "b": b"b"}, reads=2 if rig.CONTROL else 1)


def collect(client, first, second):
    value = client.get(first)
    both_have_one.wait()
    return value, client.get(second)


async def both():
    calls = [aio.call(collect, node.client(timeout=5), *order) for order in ("ab", "ba")]
    return await asyncio.gather(*calls, return_exceptions=True)


got = rig.tally_results(asyncio.run(both()))
rig.allow_only(got, "ok", "Unavailable")
rig.verdict(got["Unavailable"], f"the calls gave {dict(got)}")
