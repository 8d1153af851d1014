"""Kept values with one copy, all on one node."""

import os
from collections import Counter

import leasehold
from tests.bugs import rig

from ._values import DIGITS


def holder_finder(cluster):
    """Gives a function from a key with one copy to the address of the node that has it now."""
    placement = cluster.c.admin({"op": "placement"})

    def holder(key):
        tag = key[key.index("{~") + 2 :]
        number = DIGITS.index(tag[0]) * 64 + DIGITS.index(tag[1])
        return placement["members"][placement["single_chains"][number][0]]

    return holder


def put_on(cluster, number, count, prefix="job/"):
    """Gives the keys and values. A value that went round a busy node is put again."""
    node, values = cluster.nodes[number], {}
    for _ in range(30):
        with cluster.client_on(number) as writer:
            data = [os.urandom(500) for _ in range(count - len(values))]
            keys = [writer.put_under(prefix, each, keep=True, copies=1) for each in data]
            holder = holder_finder(cluster)
            writer.remove_many([key for key in keys if holder(key) != node.address])
            values |= {k: v for k, v in zip(keys, data, strict=True) if holder(k) == node.address}
        if len(values) == count:
            return values
    return rig.setup_failed("the values did not stay on their writer's node")


def fates(client, values):
    def fate(key, read):
        if isinstance(read, leasehold.Error):
            return read.reason or type(read).__name__
        return "whole" if read == values[key] else "missing" if read is None else "wrong"

    return dict(Counter(map(fate, values, client.get_many([*values], return_exceptions=True))))


def await_down(cluster, node):
    def is_down(view):
        own = next(m for m in view["members"] if m["address"] == node.address)
        return not own["up"]

    if not cluster.until(is_down):
        rig.setup_failed("the node was not marked as down")
