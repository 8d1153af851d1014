"""A full node's oldest plain objects have 256 B and lie between kept ones, and its others have
1 MiB. Long kept keys nearly fill one shard's records. Looks for puts there, of 8 MiB and less, that
evict and are then refused. --control: their key is in another shard.
"""

from tests.bugs import rig
from tests.bugs.rig import KiB, MiB

SMALL = [f"small/{n}" for n in range(32 * MiB // 256)]
LONG = [f"{{full}}{n:0200}" for n in range(130_000)]


def victims_if_refused(size, removed):
    c = rig.Node(256, **rig.FEW_THREADS).client(timeout=60)
    if not rig.fill(c, LONG, b"", keep=True):
        rig.setup_failed("the shard's records are not full")
    rig.fill(c, SMALL, bytes(256), keep=True)
    c.remove_many(SMALL[::2])
    rig.fill(c, SMALL[::2], bytes(256))
    rig.fill(c, [f"large/{n}" for n in range(208)], bytes(MiB), batch=1)
    c.put("rest", bytes(c.stats()[0]["free_bytes"]), keep=True)
    c.remove_many(LONG[:removed])
    before = c.stats()[0]["evictions"]
    refused = rig.fill(c, ["{other}" if rig.CONTROL else "{full}"], bytes(size))
    return refused and c.stats()[0]["evictions"] - before


victims = [victims_if_refused(*each) for each in ((15 * KiB, 1), (512 * KiB, 1), (8 * MiB, 200))]
rig.verdict(any(victims), f"refused puts evicted {victims} objects")
