"""Eight readers have copied a reads=1 value when its node pauses for 14 s. All eight gets return
it, where the README allows one reader more. The control's pause lasts 3 s.
"""

# marks: open

import threading
import time

from tests.bugs import rig

READERS = 8

node = rig.Node(32, **rig.LEAN)
node.client().put("key", b"rollout", reads=1)
have_read, may_end = threading.Barrier(READERS + 1), threading.Event()
got = []


def decode(value):
    have_read.wait()
    may_end.wait()
    return value


def read(client):
    got.extend(client.get_many(["key"], decode=decode, return_exceptions=True))


clients = [node.client() for _ in range(READERS)]
readers = [threading.Thread(target=read, args=[client]) for client in clients]
for reader in readers:
    reader.start()
have_read.wait()
node.pause()
may_end.set()
time.sleep(3 if rig.CONTROL else 14)
node.resume()
for reader in readers:
    reader.join()
had = got.count(b"rollout")
rig.verdict(had > 2, f"{had} of {READERS} gets returned a value with reads=1")
