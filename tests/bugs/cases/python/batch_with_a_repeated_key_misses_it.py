"""The only reader asks for a reads=1 key twice in one batch, as one that samples with replacement
does, and makes a dict of the results. Looks for the value being used up and missing from that dict.
--control repeats no key.
"""

import asyncio

import leasehold
from leasehold import aio
from tests.bugs import rig

KEYS = ["a", "b"] if rig.CONTROL else ["a", "b", "a"]
VALUES = {"a": b"first", "b": b"second"}
node = rig.Node(32, **rig.LEAN)
client = node.client()


def read():
    return dict(zip(KEYS, client.get_many(KEYS), strict=True))


def outcome(run):
    client.put_many(VALUES, reads=1)
    try:
        return run()
    except leasehold.Error as error:
        return error


got = [outcome(read), outcome(lambda: asyncio.run(aio.call(read)))]
rig.verdict(got != [VALUES, VALUES], f"directly, and under aio.call: {got}")
