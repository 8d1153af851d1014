"""Clients connect to a node while they put keys whose last copy it is, and the threads that greet
them share a core with a busy program. The node publishes a new connection's return address before
the connection has a thread. If it answers a put in between, it ends with SIGSEGV. It is a race, so
the load runs for up to 30 s. --control: each client waits for its connection before those puts.
"""

import asyncio
import ctypes
import os
import time
from pathlib import Path

from leasehold import aio
from tests.bugs import rig

SECONDS, WRITERS, PR_SET_TIMERSLACK = 30, 2, 29


async def one_client(address, to_victim, through_victim):
    async with aio.AsyncClient(address, transport="tcp") as client:
        await client.put(through_victim, b"value")
        dialling = asyncio.ensure_future(client.put(to_victim, b"value"))
        if rig.CONTROL:
            await dialling
        puts = []
        while not puts or not dialling.done():
            puts.append(asyncio.ensure_future(client.put(f"{through_victim}/{len(puts)}", b"v")))
            await asyncio.sleep(0)
            time.sleep(50e-6)
        await asyncio.gather(*puts)


def write(address, *tags):
    async def go_on():
        while True:
            await one_client(address, *(f"{tag}{os.getpid()}" for tag in tags))

    asyncio.run(go_on())


def be_busy(core):
    os.sched_setaffinity(0, {int(core)})
    ctypes.CDLL(None).prctl(PR_SET_TIMERSLACK, 1)
    while True:
        time.sleep(25e-6)
        end = time.perf_counter() + 200e-6
        while time.perf_counter() < end:
            pass


def main():
    *others, core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    cluster = rig.Cluster(4, 32, **rig.LEAN, suspect_after="1m")
    victim, tag = cluster.nodes[3], cluster.tags()
    for thread in Path(f"/proc/{victim.process.pid}/task").iterdir():
        if (thread / "comm").read_text().strip() == "gate":
            os.sched_setaffinity(int(thread.name), {core})
            os.setpriority(os.PRIO_PROCESS, int(thread.name), 19)
    rig.role("be_busy", core)
    began = time.monotonic()
    for _ in range(WRITERS):
        rig.role("write", cluster.nodes[1].address, tag(3, 0), tag(1, 3))
    dead = rig.until(lambda: [node for node in cluster.nodes if not node.running], SECONDS)
    codes = [node.process.returncode for node in dead or []]
    seconds = time.monotonic() - began
    rig.say(cluster.nodes[0].stats()["puts"], "clients")
    return not dead, f"after {seconds:.0f} s, nodes had ended with {codes}"


rig.run(main, {"write": write, "be_busy": be_busy})
