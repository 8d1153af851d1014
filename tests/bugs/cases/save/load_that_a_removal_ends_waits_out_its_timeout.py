"""A prefix is removed just as a rollback locks it. Looks for a load that goes on asking for room
for half a minute, though it has lost its lock. --control lets the load end first.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

TRIES = 100
node, folder = rig.Node(128), rig.folder()
c, loader = node.client(), node.client()
keys = [f"job/{n}" for n in range(3000)]
rig.keep_all(c, keys, 64)
c.save("job/", folder)
began = time.monotonic()
c.load(folder, replace=True)
took = time.monotonic() - began
give_up = time.monotonic() + 10
for attempt in range(TRIES):
    rig.keep_all(c, keys, 64)
    began = time.monotonic()
    with ThreadPoolExecutor() as pool:
        load = pool.submit(loader.load, folder, replace=True)
        load.result() if rig.CONTROL else time.sleep(took * attempt / TRIES / 2)
        c.remove_prefix("job/")
    error = load.exception()
    if error and time.monotonic() - began > 25:
        rig.verdict(True, f"try {attempt}: {error!r}")
    if time.monotonic() > give_up:
        break
rig.verdict(False, "no load waited out its timeout")
