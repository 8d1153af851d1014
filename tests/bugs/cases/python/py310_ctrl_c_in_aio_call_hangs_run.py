"""On Python 3.10, one Ctrl-C at a random moment can leave `asyncio.run` waiting for ever in
`aio.call`, which ignores the cancellation until a future ends whose callback the
KeyboardInterrupt has cut off.
--control runs the same gets with asyncio.to_thread.
"""

from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

PROGRAM = """
import asyncio, os, random, signal, sys, threading, time
import leasehold
from leasehold import aio
c = leasehold.Client(sys.argv[1])
c.put("key", b"x")
run = asyncio.to_thread if sys.argv[2] == "True" else aio.call
signal.signal(signal.SIGALRM, signal.default_int_handler)  # The handler of Ctrl-C.
tasks = []

def watch():
    time.sleep(1.5)
    # KeyboardInterrupt in asyncio's own code can drop any task's wake-up.
    # Its future is then done already.
    waiter = tasks[0]._fut_waiter
    print("HUNG" if waiter is not None and not waiter.done() else "asyncio's own", flush=True)
    os._exit(0)

async def main():
    tasks.append(asyncio.current_task())
    await run(c.get, "key")
    threading.Thread(target=watch, daemon=True).start()
    signal.setitimer(signal.ITIMER_REAL, random.uniform(0.005, 0.02))
    while True:
        await run(c.get, "key")

try:
    asyncio.run(main())
except KeyboardInterrupt:
    print("ended", flush=True)
os._exit(0)
"""
RUNS = 240
node = rig.Node(256, segment=None)
with ThreadPoolExecutor(6) as pool:
    outs = [
        out
        for _, out in pool.map(
            lambda _: rig.user_program(PROGRAM, node.address, rig.CONTROL), range(RUNS)
        )
    ]
hung, own, ended = (sum(word in out for out in outs) for word in ("HUNG", "asyncio's own", "ended"))
rig.verdict(
    hung,
    f"{hung} of {RUNS} programs hung in the call after Ctrl-C ({ended} ended, "
    f"{own} hung in asyncio itself)",
)
