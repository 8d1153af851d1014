"""asyncio.gather of 40,000 gets on one AsyncClient aborts the user's process.

Each awaited call gets a fiber of two memory mappings, with no limit on their number, and a
failed mmap or mprotect is an LH_CHECK. The control gathers the same gets 10,000 at a time.
"""

from pathlib import Path

from tests.bugs import rig

PROGRAM = """
import asyncio, sys
from leasehold import aio
address, count, at_once = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
async def main():
    async with aio.AsyncClient(address) as c:
        keys = [f"rollout/{i % 1000}" for i in range(count)]
        await c.put_many({key: bytes(27_000) for key in keys[:1000]})
        async def size_of(key):
            return len(await c.get(key))
        good = 0
        for i in range(0, count, at_once):
            sizes = await asyncio.gather(*map(size_of, keys[i:i + at_once]))
            good += sizes.count(27_000)
        print("read", good)
asyncio.run(main())
"""
limit = min(65_530, int(Path("/proc/sys/vm/max_map_count").read_text()))
count = limit // 2 + 7235
node = rig.Node(256, segment=None)
runs, died = 3, 0
for _ in range(runs):
    code, out = rig.user_program(
        PROGRAM, node.address, count, 10_000 if rig.CONTROL else count, timeout=28
    )
    print(f"exit {code}: {out.strip()[-200:]}")
    died += code != 0 or f"read {count}" not in out
rig.verdict(died, f"{died} of {runs} processes died or failed in {count} gets")
