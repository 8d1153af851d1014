"""A function under aio.call returns a list of nothing but gets' values, and another reader takes
one of its reads=1 objects meanwhile. Two of the values are the same byte. Looks for the `await`
raising, where it should have None for the late one. --control: they differ.
"""

import asyncio
from concurrent import futures

import leasehold
from leasehold import aio
from tests.bugs import rig

node = rig.Node(32, **rig.LEAN)
client, rival = node.client(), node.client()


def read_all():
    values = [client.get(key) for key in ("a", "b", "late")]
    futures.ThreadPoolExecutor().submit(rival.get, "late").result()
    return values


def outcome(a, b):
    client.put_many({"a": a, "b": b, "late": b"rollout"}, reads=1)
    try:
        return asyncio.run(aio.call(read_all)) == [a, b, None]
    except leasehold.Error as error:
        return error


got = outcome(b"1", b"2" if rig.CONTROL else b"1")
rig.verdict(got is not True, f"as documented: {got}")
