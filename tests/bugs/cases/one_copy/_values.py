"""Kept values with one copy, and what becomes of them."""

import os
import string
from collections import Counter

import leasehold
from tests.bugs import rig

DIGITS = string.digits + string.ascii_letters + "-_"


def put(client, count, prefix="job/", size=1000):
    values = [os.urandom(size) for _ in range(count)]
    keys = [client.put_under(prefix, value, keep=True, copies=1) for value in values]
    return dict(zip(keys, values, strict=True))


def fates(client, values):
    """Counts those that are whole, that miss, and that fail for each reason."""

    def fate(key, read):
        if isinstance(read, leasehold.Error):
            return read.reason or str(read)
        return "whole" if read == values[key] else "missed" if read is None else "wrong"

    return dict(Counter(map(fate, values, client.get_many([*values], return_exceptions=True))))


def has_objects(cluster, count):
    """A put that has gone round a busy node leaves a value there for a moment."""
    return rig.until(lambda: sum(n.stats()["objects"] for n in cluster.nodes) == count, 20) or False


def held_by(node, cluster, values):
    placement = cluster.c.admin({"op": "placement"})

    def holder(key):
        number = DIGITS.index(key[-4]) * 64 + DIGITS.index(key[-3])
        return placement["members"][placement["single_chains"][number][0]]

    return {key: value for key, value in values.items() if holder(key) == node.address}


def put_on(cluster, number, count):
    """From that node's host. One stall sends a whole call round the node, so a few are repeated."""
    values = {}
    for _ in range(count // 10 + 10):
        with cluster.client_on(number) as writer:
            batch = put(writer, 10)
            if held_by(cluster.nodes[number], cluster, batch) == batch:
                values |= batch
            else:
                writer.remove_many([*batch])
        if len(values) == count:
            return values
    return rig.verdict(True, f"only {len(values)} values stayed on their writer's node")
