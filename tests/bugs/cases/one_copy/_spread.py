"""Values with one copy, and the nodes that hold them."""

from . import _values


def spread(cluster, prefix, each, size=100, **options):
    """Puts so many values with one copy near each node, and gives their keys."""
    keys = []
    for node in cluster.nodes:
        for _ in range(0, each, 1000):
            values = [bytes(size)] * min(each, 1000)
            keys += cluster.c.put_many_under(prefix, values, copies=1, near=node.host, **options)
    return keys


def held_by(cluster, node, keys):
    return [*_values.held_by(node, cluster, dict.fromkeys(keys))]
