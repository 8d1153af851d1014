"""A job with `shared_memory` connects, and is removed. Looks in its process's own mappings for a
value that was put afterwards, outside its prefix. --control gives the job no `shared_memory`.
"""

# marks: open

import ctypes
from pathlib import Path

import leasehold
from tests.bugs import rig

from ._secret import use_a_secret


def worker(address, secret, segment):
    client = leasehold.Client(address, secret=secret)
    client.put("job/own", bytes(rig.MiB))
    client.get("job/own")
    rig.say("ready")
    wanted, found = input().encode(), False
    for line in Path("/proc/self/maps").read_text().splitlines():
        span, access, *_ = line.split()
        if Path(segment).name in line and access.startswith("r"):
            start, end = (int(each, 16) for each in span.split("-"))
            found |= wanted in ctypes.string_at(start, end - start)
    rig.say("ready", found)


def main():
    use_a_secret()
    node = rig.Node(32, **rig.FEW_THREADS)
    c = node.client()
    secret = c.create_job("job/", 8 * rig.MiB, shared_memory=not rig.CONTROL)
    process = rig.role("worker", node.address, secret, node.segment)
    rig.ready(process)
    c.remove_job("job/")
    c.put("other/key", b"not of this job " * 4096)
    rig.tell(process, "not of this job")
    found = rig.ready(process)
    return found == "False", f"the removed job can read the other value: {found}"


rig.run(main, {"worker": worker})
