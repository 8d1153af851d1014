"""With too few threads allowed (ulimit -u, pids.max), a node of a cluster hangs in silence or
aborts, instead of naming the limit.

Each node has a user id of its own. --control gives each limit 1,000 more.
"""

import os
import resource
import select
import subprocess
import time

from tests.bugs import rig

rig.needs_root()
etcd, started = rig.Etcd(), {}
limits = [*range(1, 7), *range(14, 40, 2)]
for init in [rig.init(etcd=etcd.url, name=f"c{limit}") for limit in limits]:
    init.wait(60)
for limit in limits:

    def lower(limit=limit):
        resource.setrlimit(resource.RLIMIT_NPROC, (limit + 1000 * rig.CONTROL,) * 2)
        os.setuid(47000 + limit)

    started[limit] = rig.spawn(
        rig.BINARY,
        "serve",
        "--memory=16MiB",
        "--listen=" + rig.free_address(),
        "--metrics=" + rig.free_address(),
        "--etcd=" + etcd.url,
        "--copies=1",
        f"--name=c{limit}",
        "--socket-dir=none",
        "--threads=3",
        "--fetch-threads=2",
        preexec_fn=lower,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
time.sleep(15)
ends = {}
for limit, process in started.items():
    ready = select.select([process.stdout], [], [], 0)[0] and process.stdout.readline()
    ends.setdefault(
        "ready" if ready else {None: "hangs", -6: "aborts"}.get(process.poll(), "refuses"), []
    ).append(limit)
rig.verdict("hangs" in ends or "aborts" in ends, f"by limit: {ends}")
