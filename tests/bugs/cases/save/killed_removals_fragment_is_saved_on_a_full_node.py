"""A job is at its limit, on a node whose table and memory are full of kept objects. A client with
the job's secret is killed half-way through a remove_prefix. Looks for a save that accepts what is
left, for a marker that shows, and for a save that is refused once the removal has been repeated.
--control lets the first removal end.
"""

import os
import threading

import leasehold
from tests.bugs import rig
from tests.bugs.cases.jobs._secret import use_a_secret

from ._relayed import RelayedNode

use_a_secret()
node = RelayedNode(max_objects=8192)
c = node.client(timeout=30)
secret = c.create_job("job/", limit=8 * rig.MiB)
for keys, size in ("job/{}", 64), ("other/large/{}", 64 * rig.KiB), ("other/{}", 0):
    if not rig.fill(c, map(keys.format, range(40_000)), bytes(size), keep=True):
        rig.setup_failed(f"there is room for more of {keys}")
before = {info.key for info in c.scan("")}
half_way = threading.Event()


def cut_off(_):
    if not all(c.contains_many([*before])):
        half_way.set()
    return rig.CONTROL or not half_way.is_set()


del os.environ["LEASEHOLD_SECRET_FILE"]
remover = node.run("remove_prefix('job/')", cut_off, secret=secret)
if not half_way.wait(60):
    rig.verdict(True, "the removal could not begin")
if not rig.CONTROL:
    remover.kill()
remover.wait()
if shown := {info.key for info in c.scan("")} - before:
    rig.verdict(True, f"a listing has {shown}")
own = node.client(secret=secret, timeout=30)
try:
    left = own.save("job/", rig.folder())["objects"]
except leasehold.InvalidArgument:
    left = 0
own.remove_prefix("job/")
own.save("job/", rig.folder())
others = sum(key.startswith("other/") for key in before)
stored = c.stats()[0]["objects"]
rig.verdict(left or stored != others, f"{left} keys were saved, and {stored} of {others} stay")
