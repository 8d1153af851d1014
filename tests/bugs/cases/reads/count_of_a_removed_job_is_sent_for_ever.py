"""A job is removed while four of its readers decode the same reads=1 value. Each count is refused
as Unauthorized, which the client takes for no answer. Every call should fail at once with that
error. In the control the job stays, and its keys are removed.
"""

import threading
import time
from collections import Counter

import leasehold
from tests.bugs import rig

READERS = 4

secret = f"{rig.folder()}/secret"
with open(secret, "w") as file:
    file.write("a secret of enough bytes")
node = rig.Node(32, secret_file=secret, **rig.LEAN)
operator = node.client(secret_file=secret)
job = operator.create_job("job/", limit=8 * rig.MiB)
operator.put("job/rollout", b"value", reads=1)
have_read, may_end = threading.Barrier(READERS + 1), threading.Event()
ends = []


def decode(value):
    have_read.wait()
    may_end.wait()
    return value


def read():
    client = node.client(secret=job)
    try:
        end = "a miss" if client.get_many(["job/rollout"], decode=decode) == [None] else "the value"
    except leasehold.Error as error:
        end = type(error).__name__
    ended = time.monotonic()
    client.close()
    ends.append((end, ended - began, time.monotonic() - ended))


readers = [threading.Thread(target=read) for _ in range(READERS)]
for reader in readers:
    reader.start()
have_read.wait()
operator.remove_prefix("job/") if rig.CONTROL else operator.remove_job("job/")
began = time.monotonic()
may_end.set()
for reader in readers:
    reader.join()
kinds, calls, closes = zip(*ends, strict=False)
rig.verdict(
    kinds.count("the value") > 1 or "Unavailable" in kinds or max(calls + closes) > 3,
    f"the gets gave {dict(Counter(kinds))} after {max(calls):.1f} s, and closing took "
    f"{max(closes):.1f} s",
)
