"""One placed batch fills a job's limit on four nodes, which form no pairs. Three nodes fill first,
and the fourth's room then has no partner for a second copy. Looks for a batch that is `Full` with
over a twentieth of the limit unused. --control has six nodes, which form pairs.
"""

# marks: open, racing

import leasehold
from tests.bugs import rig

FITS, VALUE = 64, bytes(256 * rig.KiB)

cluster = rig.Cluster(6 if rig.CONTROL else 4, 32, **rig.LEAN)
secret = cluster.c.create_job("job/", limit=FITS * len(VALUE))


def stored():
    with cluster.client(secret=secret) as writer:
        results = writer.put_many_under("job/", [VALUE] * 99, keep=True, return_exceptions=True)
        writer.remove_prefix("job/")
    rig.until(lambda: not any(each["objects"] for each in cluster.stats()), 30, "the removal")
    return sum(not isinstance(each, leasehold.Full) for each in results)


counts = sorted(stored() for _ in range(30))
rig.verdict(counts[2] < 0.95 * FITS, f"of {FITS} values that fit, batches stored {counts}")
