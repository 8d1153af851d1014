"""With --etcd-user, nodes do not log in again to an etcd that has come back empty, and stay cut off
from it.

etcd has taken some writes (here from another user of it) before the nodes log in. It is lost,
started empty, and given its user again.
--control has no users. --cause writes to the new etcd until its raft index passes the one in the
nodes' tokens, which frees them.
--long watches for 6 minutes.
"""

# marks: cores=2

import asyncio
import contextlib
import sys
import threading
import time

from tests.bugs import rig
from tests.cli.releases import call_etcd


def other_writes(etcd, count):
    for _ in range(count):
        assert call_etcd(etcd.url, "put", {"key": "eA==", "value": "eA=="})


def give_users(etcd):
    return {} if rig.CONTROL else etcd.add_user()


class Link:
    """Adds a few ms each way, as a network does. Without it a race frees some nodes."""

    def __init__(self, target):
        self.url = "http://" + rig.free_address()
        threading.Thread(target=lambda: asyncio.run(self.run(target)), daemon=True).start()

    async def run(self, target):
        async def pump(reader, writer):
            with contextlib.suppress(OSError):
                while data := await reader.read(1 << 16):
                    await asyncio.sleep(0.005)
                    writer.write(data)
            writer.close()

        async def serve(reader, writer):
            with contextlib.suppress(OSError):
                far_reader, far_writer = await asyncio.open_connection(
                    "127.0.0.1", target.rsplit(":")[-1]
                )
                await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))
            writer.close()

        await (
            await asyncio.start_server(serve, "127.0.0.1", self.url.rsplit(":")[-1])
        ).serve_forever()


etcd = rig.Etcd()
other_writes(etcd, 3000)
login = give_users(etcd)
cluster = rig.Cluster(6, 128, etcd=Link(etcd.url), **login, **rig.LEAN)
client = cluster.client(timeout=3)
keys = [f"k{i}" for i in range(200)]
stored = rig.keep_all(client, keys, 100)
etcd.empty()
other_writes(etcd, 3100 if "--cause" in sys.argv else 0)
give_users(etcd)
rig.say("etcd is back, empty, with the same user")


def reach():
    return [s.get("cluster", {}).get("etcd_reachable") for s in client.stats()]


time.sleep(2)
began = time.time()
while not (good := all(seen := reach())) and time.time() - began < (
    360 if "--long" in sys.argv else 20
):
    rig.say("etcd_reachable:", seen, "| gets:", rig.tally(client, stored), "|", cluster.brief())
    time.sleep(20 if "--long" in sys.argv else 4)
rig.verdict(
    not good, f"{seen.count(True)} of 6 nodes use the new etcd after {time.time() - began:.0f} s"
)
