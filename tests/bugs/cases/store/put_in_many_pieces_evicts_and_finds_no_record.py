"""Plain objects of 256 B lie between kept ones, and long kept keys nearly fill one shard's records.
A put of 8 MiB there has no room to list its pieces. Looks for evictions before its refusal.
--control: its key is in another shard.
"""

from tests.bugs import rig

c = rig.Node(32, **rig.FEW_THREADS).client(timeout=60)
small = [f"small/{n}" for n in range(32 * rig.MiB // 256)]
rig.fill(c, small, bytes(256), keep=True)
c.remove_many(small[::2])
rig.fill(c, small[::2], bytes(256))
long = [f"{{full}}{n:01000}" for n in range(9000)]
if not rig.fill(c, long, b"", keep=True):
    rig.setup_failed("the shard's records are not full")
c.remove_many(long[:10])
before = c.stats()[0]["evictions"]
refused = rig.fill(c, ["{other}" if rig.CONTROL else "{full}"], bytes(8 * rig.MiB))
evicted = c.stats()[0]["evictions"] - before
rig.verdict(refused and evicted, f"{refused} of 1 puts refused, {evicted} objects evicted")
