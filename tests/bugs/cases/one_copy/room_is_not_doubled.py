"""One host fills a cluster, and then a job, with kept values. With one copy, nearly twice as many
must fit as with two, so they must spill to every node.
"""

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(4, 16, **rig.LEAN)
writer = cluster.client_on(0)


def fill(prefix, copies):
    for count in range(10_000):
        try:
            writer.put_under(prefix, bytes(128 << 10), keep=True, copies=copies)
        except leasehold.Full:
            assert writer.remove_prefix(prefix) == count
            return count
    return rig.setup_failed("nothing was refused")


counts = [fill("all/", None), fill("all/", 1)]
cluster.c.create_job("job/", 8 << 20)
counts += [fill("job/", None), fill("job/", 1)]
doubled = all(1.8 * two <= one <= 2.2 * two for two, one in (counts[:2], counts[2:]))
rig.verdict(not doubled, f"with two copies and with one, in the cluster and in a job: {counts}")
