"""A function under aio.call returns a reads=1 value stripped, cut to a length, or in a list without
the misses. Another reader uses the value up before the await. Python gives back the same bytes
object if there is nothing to strip or cut, so the await takes the function for a bare get, and
returns what it can never return: a newer value untrimmed, or None. The control has no other reader.
"""
# marks: open

import asyncio
import concurrent.futures

import leasehold
from leasehold import aio
from tests.bugs import rig

NEWER = b"  a newer and longer value\n"

node = rig.Node(32, **rig.LEAN)
client, rival = node.client(), node.client()
other_thread = concurrent.futures.ThreadPoolExecutor(1)
FUNCTIONS = {
    "strip": (lambda: client.get("key").strip(), NEWER, lambda got: got == got.strip()),
    "cut": (lambda: client.get("key")[:8], NEWER, lambda got: len(got) <= 8),
    "filter": (lambda: [*filter(None, client.get_many(["key"]))], None, all),
}


def compete(newer):
    rival.get("key")
    if newer:
        rival.put("key", newer, reads=1)


def work(function, newer):
    made = function()
    if not rig.CONTROL:
        other_thread.submit(compete, newer).result()
    return made


wrong = {}
for name, (function, newer, is_possible) in FUNCTIONS.items():
    client.put("key", b"short", reads=1)
    try:
        got = asyncio.run(aio.call(work, function, newer))
    except leasehold.LeaseInvalid:
        continue
    if not is_possible(got):
        wrong[name] = got
rig.verdict(bool(wrong), f"results that the function cannot make: {wrong}")
