"""`aio.call` counts its reads and then makes one more call before it returns. Ctrl-C there raises
KeyboardInterrupt with the read counted and the value dropped. On 3.10, asyncio.run has no
handler that turns Ctrl-C into a cancellation. --control awaits AsyncClient.get_many instead.
"""

import asyncio
import contextlib
import ctypes
import gc
import logging
import random
import signal
import sys
import time
import warnings

from leasehold import aio
from tests.bugs import rig

logging.disable(logging.CRITICAL)
warnings.simplefilter("ignore")
KEYS = [f"key/{i}" for i in range(256)]
libc, timer = ctypes.CDLL(None), ctypes.c_void_p()
event = (ctypes.c_int * 16)(
    0, 0, signal.SIGINT, 0
)  # A sigevent: the kernel sends a real SIGINT, at a chosen time.
if libc.timer_create(time.CLOCK_MONOTONIC, event, ctypes.byref(timer)):
    rig.setup_failed("timer_create failed")
signal.signal(signal.SIGINT, signal.default_int_handler)


def stuck(loop):
    """KeyboardInterrupt inside asyncio's own code can drop a task's wake-up. That is not judged."""
    if "--trace" in sys.argv:
        print("stuck:", *asyncio.all_tasks(loop))
    loop.stop()


async def main(c, got, delay):
    loop = asyncio.get_running_loop()
    loop.call_later(0.4, stuck, loop)
    libc.timer_settime(timer, 0, (ctypes.c_long * 4)(0, 0, 0, int(min(delay, 0.1) * 1e9)), None)
    got[0] = await (c.get_many(KEYS) if rig.CONTROL else aio.call(c.client.get_many, KEYS))
    time.sleep(0.2)


node = rig.Node(256, segment=None)
c = aio.AsyncClient(node.address)
interrupted = lost = 0
delay, until = 1e-3, time.monotonic() + 5
gc.disable()
while time.monotonic() < until:
    c.client.put_many(dict.fromkeys(KEYS, b"x"), reads=1)
    got = [None]
    with contextlib.suppress(KeyboardInterrupt, RuntimeError):
        asyncio.run(main(c, got, delay * random.uniform(0.9, 1.1)))
    gc.collect(0)
    if got[0] is None:
        interrupted += 1
        lost += not all(c.client.contains_many(KEYS))
    delay *= 1.02 if got[0] is None else 0.98  # So that it comes about when the call returns.
rig.verdict(lost, f"{lost} of {interrupted} interrupted calls lost their unread reads=1 objects")
