"""An item for which the taker cannot allocate memory is handed back unread, so it is never set
aside and stays first. Every take raises MemoryError, and no item behind it is ever delivered.
The taker has 128 MiB of address space to spare (ulimit -v). --control: no large item.
"""

import resource
from pathlib import Path

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

node = rig.Node(512, threads=2)
queue = lh.Client(node.address, transport="tcp").queue("job/rollouts")
queue.put(b"warm")
queue.take().done()
if not rig.CONTROL:
    queue.put(bytes(300 * MiB))
queue.put_many([b"item"] * 50)
used = int(Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
resource.setrlimit(resource.RLIMIT_AS, (used + 128 * MiB, resource.RLIM_INFINITY))
done = errors = 0
for _ in range(300):
    try:
        with queue.take(8) as batch:
            done += sum(batch.done())
    except MemoryError:
        errors += 1
aside = queue.stats()["set_aside"]
rig.verdict(
    done < 50, f"300 takes gave {done} of 50 small items and {errors} errors; {aside} set aside"
)
