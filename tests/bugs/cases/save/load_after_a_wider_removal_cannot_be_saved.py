"""A remove_prefix of runs/ is killed half-way. The job runs/a/ is then loaded whole with `replace`,
as the error of its save advises. Looks for its saves still being refused. --control lets the
removal finish.
"""

import time

import leasehold
from tests.bugs import rig

cluster, folder = rig.Cluster(3, 256, max_objects=600_000, **rig.LEAN), rig.folder()
c = cluster.c
stored = rig.keep_all(c, [f"runs/a/{n}" for n in range(500)], 100)
c.save("runs/a/", folder)
rig.fill(c, [f"runs/old/{n}" for n in range(200_000)], b"x", keep=True)
code = "import leasehold, sys; leasehold.Client(sys.argv[1]).remove_prefix('runs/')"
remover = rig.python(code, cluster.addresses)
while all(c.contains(key) for key in list(stored)[:50]):
    pass
if not rig.CONTROL:
    remover.kill()
if remover.wait() == 0 and not rig.CONTROL:
    rig.missed_moment("the removal had ended")
time.sleep(6)
c.load(folder, replace=True)
counts = dict(rig.tally(c, stored))
try:
    rig.verdict(False, f"{counts}, saved {c.save('runs/a/', rig.folder())}")
except leasehold.InvalidArgument as error:
    rig.verdict(True, f"{counts} after the load, but: {error}")
