"""One client reserves 30 items at step 5, under `max_items=30`. Another puts each with a `wait`, on
full nodes. No fault is injected. Looks for reservations that end while their puts wait: other
writers then get their places, and the items lose their step once the memory comes free.
--control: the cluster keeps one copy, so no second copy refuses a put that its head has taken.
"""

# marks: open

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import leasehold
from tests.bugs import rig

from ._full import EPISODE, full_cluster

NAMES = [f"prompt-{number}" for number in range(30)]

cluster = full_cluster()
dispatcher, sampler = (cluster.client().queue("q", max_items=30) for _ in range(2))
for name in NAMES:
    dispatcher.reserve(name, step=5)
with ThreadPoolExecutor(len(NAMES)) as pool:
    puts = [pool.submit(sampler.put, EPISODE, item=name, wait=30) for name in NAMES]
    time.sleep(2)
    with contextlib.suppress(leasehold.Full):
        for name in NAMES:
            dispatcher.reserve(f"second-{name}", step=6)
    cluster.c.remove_prefix("other/")
    stored = sum(put.result() for put in puts)
figures = dispatcher.stats()
places = figures["ready"] + figures["reserved"]
stepless = dispatcher.take(30, at_least=30, wait=5).steps.count(None)
rig.verdict(
    places > 30 or stepless > 0,
    f"{places} items have a place of 30, and {stepless} of the {stored} stored have no step",
)
