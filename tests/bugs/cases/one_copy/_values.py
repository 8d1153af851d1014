"""Kept values with one copy, and what becomes of them."""

import os
from collections import Counter

import leasehold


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


def objects(cluster):
    return [node.stats()["objects"] for node in cluster.nodes]
