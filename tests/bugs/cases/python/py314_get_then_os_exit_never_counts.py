"""On Python 3.14, get(key, wait=) and then os._exit() does not count.
--control: no keyword argument.
"""

import subprocess
import sys
import time

from tests.bugs import rig

cluster = rig.Cluster(2, 32, **rig.FEW_THREADS)
c = cluster.client()
keys = [f"k/{i}" for i in range(10)]
c.put_many(dict.fromkeys(keys, b"x"), reads=1)
for k in keys:
    subprocess.run(
        [
            sys.executable,
            "-c",
            f"import leasehold, os; c = leasehold.Client({cluster.addresses!r})\n"
            f"v = c.get({k!r}{'' if rig.CONTROL else ', wait=1'}); os._exit(0 if v else 1)",
        ],
        check=True,
    )
time.sleep(0.3)
again = sum(v is not None for v in c.get_many(keys))
rig.verdict(again, f"{again} of {len(keys)} reads=1 values were delivered again")
