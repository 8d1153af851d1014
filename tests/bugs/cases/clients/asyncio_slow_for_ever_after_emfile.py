"""If the process is out of files at an AsyncClient's first call, every later call takes 2 s, for
ever.

The process has no free descriptor for 0.3 s. In the control it keeps ten free.
"""

from tests.bugs import rig

PROGRAM = """
import asyncio, os, resource, sys, time
from leasehold import aio
async def main():
    await aio.AsyncClient(sys.argv[1]).put("key", b"1")
    c = aio.AsyncClient(sys.argv[1])
    resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))
    files = []
    try:
        while True:
            files.append(open(os.devnull))
    except OSError:
        if sys.argv[2] == "True":
            del files[:10]
    first = asyncio.ensure_future(c.get("key"))
    await asyncio.sleep(0.3)
    files.clear()
    await asyncio.wait([first])
    began = time.time()
    for _ in range(5):
        assert await c.get("key") == b"1"
    print((time.time() - began) / 5)
asyncio.run(main())
"""
node = rig.Node(64, segment=None)
code, out = rig.user_program(PROGRAM, node.address, rig.CONTROL, timeout=40)
if code != 0:
    rig.setup_failed(out[-300:])
each = float(out.split()[-1])
rig.verdict(each > 0.5, f"with files to spare again, each get takes {each:.3f} s")
