"""A function under aio.call has read a reads=1 object, and uses a second client. Another thread
gets the object through that client. Looks for the await returning it too. --control gives the
thread a client of its own.
"""

import asyncio
import threading

from leasehold import aio
from tests.bugs import rig

node = rig.Node(16, lease_ttl="120s", **rig.LEAN)
first, second, third = node.client(), node.client(timeout=2), node.client(timeout=2)
first.put("rollout", b"PAYLOAD", reads=1)
has_read, may_return = threading.Event(), threading.Event()
returned = []


def function():
    value = first.get("rollout")
    second.contains("other")
    has_read.set()
    may_return.wait()
    return value


async def call():
    returned.append(await aio.call(function))


caller = threading.Thread(target=lambda: asyncio.run(call()))
caller.start()
rig.until(has_read.is_set, 30, "the function's read")
got = rig.tally(third if rig.CONTROL else second, {"rollout": b"PAYLOAD"})
may_return.set()
caller.join()
rig.verdict(
    not got["right"] or returned != [None], f"the thread got {dict(got)}, and the await {returned}"
)
