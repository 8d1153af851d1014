"""A job with a limit of 1 MiB asks 64 times for a promise of 1 MiB, on one connection. All are
given, and another job can then neither put nor get on an empty node. The control asks only once.
"""

# marks: open

import struct
import threading
import time

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig.raw import text

from ._secret import use_a_secret
from ._wire import JobConnection

RESERVE = 12

use_a_secret()
node = rig.Node(64, **rig.LEAN)
operator = node.client()
asker = JobConnection(node.address, operator.create_job("a/", limit=rig.MiB))
other = node.client(secret=operator.create_job("b/", limit=32 * rig.MiB), timeout=3)
other.put("b/old", b"value")


def ask_again_and_again():
    while True:
        for write in range(1, 2 if rig.CONTROL else 65):
            only_ask = struct.pack("<QQq??q", write, rig.MiB, 0, True, False, 0)
            asker.call(RESERVE, only_ask + text(b"a/key"))
        time.sleep(0.3)


def outcome(call, *arguments):
    try:
        return "ok" if call(*arguments) else "miss"
    except lh.Error as error:
        return type(error).__name__


threading.Thread(target=ask_again_and_again, daemon=True).start()
time.sleep(1)
put, get = outcome(other.put, "b/new", b"value"), outcome(other.get, "b/old")
used = operator.jobs()["a/"]["used_bytes"]
rig.verdict({put, get} != {"ok"}, f"the other's put: {put}, get: {get}; the asker uses {used} B")
