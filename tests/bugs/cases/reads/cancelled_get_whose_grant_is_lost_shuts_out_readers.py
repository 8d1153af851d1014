"""An awaited get of a reads=1 object times out under `wait_for`, since its link has stalled. The
link is then reset, and the client lives on. Looks for another reader that is not given the object.
--control lets the stalled answer through.
"""

import asyncio
import contextlib
import threading

from leasehold import aio
from tests.bugs import rig

node = rig.Node(32, lease_ttl="60s", **rig.LEAN)
proxy = rig.Proxy(node.address)
first = aio.AsyncClient(proxy.address, transport="tcp")
node.client().put("rollout", b"PAYLOAD", reads=1)
stalled, gave_up = threading.Event(), threading.Event()


def stall(data):
    if b"PAYLOAD" not in data:
        return True
    stalled.set()
    gave_up.wait()
    return rig.CONTROL


async def main():
    await first.get("other")
    proxy.on_reply = stall
    with contextlib.suppress(asyncio.TimeoutError):
        rig.setup_failed(f"it gave {await asyncio.wait_for(first.get('rollout'), 0.5)}")
    if not stalled.is_set():
        rig.missed_moment("no grant was on its way")
    gave_up.set()
    await asyncio.sleep(1)
    await first.get("other")


asyncio.run(main())
got = rig.tally(node.client(timeout=5), {"rollout": b"PAYLOAD"})
rig.allow_only(got, "right", "Unavailable")
rig.verdict(got["Unavailable"], f"the second reader got {dict(got)}")
