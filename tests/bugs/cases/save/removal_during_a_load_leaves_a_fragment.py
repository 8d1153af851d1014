"""A prefix is removed while it is being loaded, with no fault. Looks for a fragment that a save
then takes for the whole. --control lets the load end first.
"""

from concurrent.futures import ThreadPoolExecutor

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(3, 64, **rig.LEAN)
c, loader = cluster.client(timeout=30), cluster.client(timeout=30)
for attempt in range(1, 7):
    prefix = f"job{attempt}/"
    keys = [*rig.keep_all(c, [f"{prefix}{n}" for n in range(15_000)], 64)]
    folder = rig.folder()
    c.save(prefix, folder)
    c.remove_prefix(prefix)
    with ThreadPoolExecutor() as pool:
        load = pool.submit(loader.load, folder)
        while not (load.done() or (not rig.CONTROL and any(c.contains_many(keys[::50])))):
            pass
        c.remove_prefix(prefix)
    left = sum(c.contains_many(keys))
    if not 0 < left < len(keys):
        continue
    try:
        c.save(prefix, folder)
    except leasehold.InvalidArgument:
        continue
    rig.verdict(True, f"try {attempt}: {left} keys were saved, and load gave {load.exception()!r}")
rig.verdict(False, "no fragment was saved")
