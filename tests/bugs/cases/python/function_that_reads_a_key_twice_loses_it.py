"""The only reader, a function under aio.call, asks for a reads=1 key twice in one batch, and
returns a tuple. Looks for the `await` raising with no `results`, though the object has been used
up. --control repeats no key.
"""

import asyncio

import leasehold
from leasehold import aio
from tests.bugs import rig

KEYS = ["a", "b"] if rig.CONTROL else ["a", "b", "a"]
node = rig.Node(32, **rig.LEAN)
client = node.client()
client.put_many({"a": b"first", "b": b"second"}, reads=1)
try:
    got = asyncio.run(aio.call(lambda: tuple(client.get_many(KEYS))))
except leasehold.Error as error:
    rig.say(repr(error))
    got = getattr(error, "results", None)
stays = client.contains("a")
rig.verdict(not got and not stays, f"the caller has {got}, and the object stays: {stays}")
