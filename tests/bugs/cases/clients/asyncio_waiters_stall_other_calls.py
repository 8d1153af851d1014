"""With 20,000 idle `get(wait=)` on an AsyncClient, a one-byte put takes longer than the client's
timeout.

No fault, and no traffic but the waiters'. The control has 2,000 waiters.
"""

from tests.bugs import rig

PROGRAM = """
import asyncio, os, sys, time
from leasehold import aio
async def main():
    c = aio.AsyncClient(sys.argv[1])
    keys = [f"rollout/{i}" for i in range(int(sys.argv[2]))]
    waiters = [asyncio.ensure_future(c.get(key, wait=120)) for key in keys]
    await asyncio.sleep(2.5)
    slowest, end = 0, time.time() + 10
    while time.time() < end:
        began = time.time()
        put = asyncio.ensure_future(c.put("heartbeat", b"1"))
        await asyncio.wait([put], timeout=45)
        slowest = max(slowest, time.time() - began)
        await asyncio.sleep(0.05)
    print(slowest, flush=True)
    os._exit(0)
asyncio.run(main())
"""
node = rig.Node(256, segment=None)
waiters = 2_000 if rig.CONTROL else 20_000
code, out = rig.user_program(PROGRAM, node.address, waiters, timeout=80)
if code != 0:
    rig.verdict(True, f"the program ended with {code}: {out[-200:]}")
slowest = float(out.split()[-1])
rig.verdict(
    slowest > 3,
    f"beside {waiters} idle waiters the slowest one-byte put took {slowest:.2f} s (timeout 10 s)",
)
