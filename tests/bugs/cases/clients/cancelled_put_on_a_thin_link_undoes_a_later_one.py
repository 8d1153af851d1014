"""A large put is cancelled while its bytes wait in the kernel for a link of 250 kbit/s. A minute
later the client forgets it, so its next put of that key fences nothing. The cancelled value then
arrives, and replaces the later one. --control: no second cancel makes the client forget.
"""

import asyncio
import contextlib
import subprocess
import threading

from leasehold import aio
from tests.bugs import rig

subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "1500"], check=True)
node = rig.Node(64, **rig.FEW_THREADS)
client, local = node.client(transport="tcp", timeout=3), node.client()


async def cancel_put(key, size, after):
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(
            aio.call(client.put, key, b"cancelled".ljust(size), keep=True), after
        )
        rig.missed_moment("the put was not cancelled")


async def main():
    local.contains("key")
    for _ in range(100):  # The socket's buffer grows.
        client.put("warm", bytes(3 * rig.MiB))
    subprocess.run(
        [
            "tc",
            "qdisc",
            "add",
            "dev",
            "lo",
            "root",
            "tbf",
            "rate",
            "250kbit",
            "burst",
            "5k",
            "latency",
            "50ms",
        ],
        check=True,
    )
    await cancel_put("key", 2_500_000, 0.2)
    # It takes that connection from the pool.
    threading.Thread(target=lambda: client.get("awaited", wait=200)).start()
    await asyncio.sleep(65)
    if not rig.CONTROL:
        await cancel_put("other", 60_000, 1.5)
    rig.until(lambda: client.put("key", b"later", keep=True), 10, "the later put")
    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)
    await asyncio.sleep(5)
    value = local.get("key").strip()
    rig.verdict(value != b"later", f"the key has {value}")


asyncio.run(main())
