"""A function under aio.call has read a reads=1 object, and uses a second client. Looks for another
thread being given the object through that client. --control gives the thread a client of its own.
"""

import asyncio
import threading

from leasehold import aio
from tests.bugs import rig

node = rig.Node(16, lease_ttl="120s", **rig.LEAN)
first, second, third = node.client(), node.client(timeout=2), node.client(timeout=2)
first.put("rollout", b"PAYLOAD", reads=1)
has_read, may_return = threading.Event(), threading.Event()


def function():
    value = first.get("rollout")
    second.contains("other")
    has_read.set()
    may_return.wait()
    return value


async def call():
    return await aio.call(function)


caller = threading.Thread(target=lambda: asyncio.run(call()))
caller.start()
rig.until(has_read.is_set, 30, "the function's read")
got = rig.tally(third if rig.CONTROL else second, {"rollout": b"PAYLOAD"})
may_return.set()
caller.join()
rig.allow_only(got, "right", "Unavailable")
rig.verdict(got["right"], f"beside the function, the thread got {dict(got)}")
