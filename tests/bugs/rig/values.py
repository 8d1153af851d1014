"""Storing many objects, and counting how they read."""

import itertools
import time
from collections import Counter

import leasehold

KiB, MiB = 1 << 10, 1 << 20


def value(key, size=200):
    return (key.encode() * (size // len(key) + 1))[:size]


def padded(key, size):
    return (key.encode() + b"|").ljust(size, b".")


def fill(client, keys, data, batch=20000, **options):
    """Gives how many were refused."""
    keys, refused = list(keys), 0
    for first in range(0, len(keys), batch):
        items = dict.fromkeys(keys[first : first + batch], data)
        results = client.put_many(items, return_exceptions=True, **options)
        refused += sum(isinstance(each, leasehold.Error) for each in results)
    return refused


def keep_all(client, keys, size):
    """Gives what it stored."""
    stored = {key: padded(key, size) for key in keys}
    for first in range(0, len(keys), 500):
        client.put_many({key: stored[key] for key in keys[first : first + 500]}, keep=True)
    return stored


def churn(client, mib):
    """Plain puts, each read once, which evict whatever can be."""
    for number in range(mib * 4):
        key = f"churn/{time.time()}/{number}"
        client.put(key, b"\xee" * (256 * KiB), wait=2)
        client.get(key)


def squeeze(client):
    """Evicts all that may be evicted, by filling the nodes with kept objects, and removes those."""
    refused = 0
    for first in itertools.count(0, 50):
        keys = (f"fill/{first + i}" for i in range(50))
        if (refused := refused + fill(client, keys, bytes(64 * KiB), keep=True)) >= 300:
            break
    client.remove_prefix("fill/")


def tally(client, expected):
    """How the keys read, against what each should hold. None is a key that should be missing."""

    def kind(got, wanted):
        if isinstance(got, Exception):
            return type(got).__name__
        if got == wanted:
            return "right"
        return "missing" if got is None else "came back" if wanted is None else "wrong"

    results = client.get_many([*expected], return_exceptions=True)
    return Counter(map(kind, results, expected.values()))


def tally_results(results):
    def kind(result):
        if isinstance(result, Exception):
            return type(result).__name__
        return "miss" if result is None or result is False else "ok"

    return Counter(map(kind, results))
