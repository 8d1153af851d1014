"""A function under `aio.call` joins two reads=1 values. Another reader gets the second just as the
first is being counted. The `await` raises, and the first is then only in the error's `results`.
--control has the other reader come before the counts.
"""

# marks: open

import asyncio
from concurrent import futures

import leasehold
from leasehold import aio
from tests.bugs import rig

COUNT = 20
node = rig.Node(16, **rig.LEAN)
proxy, other = rig.Proxy(node.address), node.client()
client = leasehold.Client(proxy.address, transport="tcp")
other.put_many({"a": b"first", "b": b"second"}, reads=1)


def compete(data):
    if len(data) > 4 and data[4] == COUNT:
        other.get("b")


def join():
    joined = client.get("a") + client.get("b")
    proxy.on_request = compete
    if rig.CONTROL:
        thread.submit(other.get, "b").result()
    return joined


thread = futures.ThreadPoolExecutor()
try:
    rig.setup_failed(f"the await gave {asyncio.run(aio.call(join))}")
except leasehold.LeaseInvalid as error:
    results = error.results
stays = other.contains("a")
assert stays or results == [b"firstsecond"]
rig.verdict(not stays, f"the first object stays: {stays}; the error's results: {results}")
