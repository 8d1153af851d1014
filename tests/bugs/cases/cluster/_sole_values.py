"""Plain keys that only a node which is down has."""

from tests.bugs import rig


def leave_on_a_dead_node(cluster):
    """Node 1 evicts them, node 0 is killed, and another prefix is listed. Gives the values."""
    c, tag, holder = cluster.c, cluster.tags()(0, 1), cluster.nodes[0]
    stored = {key: rig.value(key, 9000) for key in (f"model/{tag}/{i}" for i in range(100))}
    c.put_many(stored)
    leases = cluster.client_on(0).lease_many([*stored])
    rig.churn(c, 32 * len(cluster.nodes))
    c.remove_prefix("churn/")
    counts = [node.stats()["objects"] for node in cluster.nodes]
    if counts[0] != len(stored) or any(counts[1:]):
        rig.setup_failed("the keys are not on one node alone")

    holder.kill()
    del leases
    rig.until(lambda: not any(holder in chain for chain in cluster.chains()), 40, "the failover")
    rig.until(lambda: not c.list("other/").partial, 40, "a whole listing")
    return stored


def call_some_absent(cluster, keys):
    """Has some of them miss, be removed, or be left out of a listing. Gives None for each."""
    missed, removed, prefix = keys[:10], keys[10:15], keys[5]
    if any(cluster.c.get_many(missed)) or cluster.c.list(prefix).objects:
        rig.setup_failed("a key was served while its node was down")
    cluster.c.remove_many(removed)
    return dict.fromkeys(missed + removed + [key for key in keys if key.startswith(prefix)])
