"""A process with a job's client forks a helper that never uses it. As a daemon does, the helper
closes what it has inherited, and opens files. Looks for files that the library closes or writes to.
--control uses no job's secret.
"""

import os
import time

from tests.bugs import rig

node, folder = rig.Node(64), rig.folder()
secret = node.client().create_job("job/", limit=8 * rig.MiB)
c = node.client() if rig.CONTROL else node.client(secret=secret)
c.put("job/a", b"x")


def is_harmed(fd, path):
    try:
        return os.readlink(f"/proc/self/fd/{fd}") != path or os.path.getsize(path) > 0
    except OSError:
        return True


children = []
for child in range(10):
    if pid := os.fork():
        children.append(pid)
        continue
    time.sleep(0.1)
    os.closerange(3, 1000)
    files = {os.open(p := f"{folder}/{child}.{n}", os.O_RDWR | os.O_CREAT): p for n in range(30)}
    time.sleep(8)
    os._exit(sum(is_harmed(*each) for each in files.items()))
harmed = [os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) for pid in children]
rig.verdict(any(harmed), f"files harmed in each child: {harmed}")
