"""A function under aio.call returns a list of reads=1 values, and the node pauses before the
await. The error is read_unconfirmed, whose `value` should be the function's result. It is that
list with an exception in the place of each value. The control's function returns a tuple.
"""

import asyncio

import leasehold
from leasehold import aio
from tests.bugs import rig


def work():
    values = client.get_many(["a", "b"])
    node.pause()
    return tuple(values) if rig.CONTROL else values


node = rig.Node(32, **rig.LEAN)
client = node.client(timeout=2)
client.put_many({"a": b"first", "b": b"second"}, reads=1)
try:
    result = asyncio.run(aio.call(work))
except leasehold.Unavailable as error:
    if error.reason != "read_unconfirmed":
        raise
    result = error.value
rig.verdict(list(result) != [b"first", b"second"], f"the recipe gave {result}")
