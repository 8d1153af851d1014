"""Values that reached no caller are evicted, if a Python get holds them for a lease TTL, or its
process dies. No fault in the cluster. --control: every hold is shorter than the TTL, and nobody
dies. --default-ttl: 30 s in place of 2 s.
"""

# marks: cores=2

import asyncio
import contextlib
import sys
import threading
import time

from leasehold import aio
from tests.bugs import rig

TTL = 30 if "--default-ttl" in sys.argv else 2
HOLD = 0.3 if rig.CONTROL else TTL + 1.5
cluster = rig.Cluster(3, 32, lease_ttl=f"{TTL}s", **rig.FEW_THREADS)
c = cluster.client()
N = 20
cases = {}


def case(f):
    cases[f.__name__] = f


@case
def aio_call_times_out(keys):
    k = cluster.client()

    def f():
        return k.get_many(keys), k.get("never", wait=100)

    async def main():
        try:
            await asyncio.wait_for(aio.call(f), HOLD)
        except asyncio.TimeoutError:
            return
        rig.setup_failed("no timeout")

    asyncio.run(main())


@case
def cancelled_behind_a_busy_loop(keys):
    async def main():
        async with aio.AsyncClient(cluster.addresses) as a:
            await a.contains_many(keys)
            tasks = [asyncio.ensure_future(a.get_into(key, bytearray(20000))) for key in keys]
            await asyncio.sleep(0)
            time.sleep(HOLD)  # A training step.
            for t in tasks:
                t.cancel()
            got = await asyncio.gather(*tasks, return_exceptions=True)
            assert all(isinstance(g, asyncio.CancelledError) for g in got), got

    asyncio.run(main())


@case
def slow_decode_raises(keys):
    def decode(v):
        time.sleep(HOLD)
        raise ValueError

    with contextlib.suppress(ValueError):
        cluster.client().get_many(keys, decode=decode)


@case
def killed_inside_the_get(keys):
    how = "sys.exit()" if rig.CONTROL else "os.kill(os.getpid(), 9)"
    reader = f"""
import leasehold, os, sys, time
leasehold.Client(sys.argv[1]).get_many(sys.argv[2:], decode=lambda v: (time.sleep(0.2), {how}))
"""
    rig.user_program(reader, cluster.addresses, *keys)


@case
def partial_read_without_release(keys):
    k = cluster.client(release=rig.CONTROL)
    for key in keys:
        assert k.get_into(key, bytearray(16)) == 16


@case
def untouched(keys):
    pass


keys = {name: [f"{name}/{i}" for i in range(N)] for name in cases}
for ks in keys.values():
    c.put_many({k: bytes(20000) for k in ks}, reads=1)
threads = [threading.Thread(target=f, args=(keys[n],)) for n, f in cases.items()]
[t.start() for t in threads]
[t.join() for t in threads]
time.sleep(2 if TTL == 30 else TTL + 1.5)
before = {n: N - sum(c.contains_many(ks)) for n, ks in keys.items()}
rig.squeeze(c)
lost = {n: N - sum(c.contains_many(ks)) for n, ks in keys.items()}
rig.say("gone before the nodes filled:", before)
rig.verdict(any(lost.values()), f"unread objects evicted, of {N} each: {lost}")
