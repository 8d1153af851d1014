"""An unnamed item of a queue with readers and one copy is stored, but the answer is held up. It is
taken and done, and the queue is cleared. Then the writer's connection breaks. Looks for its retry
to store the item again. --control gives the item a name.
"""

import contextlib
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

VALUE = b"the one rollout"
armed, breaks = threading.Event(), threading.Event()


class LosesOneAnswer(rig.Proxy):
    muted = None

    def pump(self, source, sink, hook):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if VALUE in data and armed.is_set():
                    armed.clear()
                    self.muted = sink
                if source is self.muted and breaks.wait():
                    break
                sink.sendall(data)
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def behind_a_proxy(_):
    listen = rig.free_address()
    return {"listen": listen, "advertise": LosesOneAnswer(listen).address}


cluster = rig.Cluster(3, 32, each=behind_a_proxy, **rig.LEAN)
writer, queue = (
    cluster.client(timeout=60, transport="tcp").queue("job/rollouts", readers=["train"], copies=1)
    for _ in range(2)
)
writer.put_many([b"warm-up"] * 30)
queue.take(30, at_least=30, reader="train", wait=30).done()
armed.set()
put = ThreadPoolExecutor().submit(writer.put, VALUE, item="name" if rig.CONTROL else None)
with queue.take(reader="train", wait=30) as batch:
    dones = sum(batch.done())
if not dones or put.done():
    rig.missed_moment("the answer was not held up")
queue.clear()
breaks.set()
rig.say("the put gives", put.exception() or put.result())
with queue.take(reader="train", wait=2) as batch:
    dones += sum(batch.done())
rig.verdict(dones != 1, f"one put was done {dones} times")
