"""A save has items that a reader has set aside. Its loader stalls between their parts and their
tickets, until a node gives it up. Looks for items that are no longer set aside after the load.
--control has no stall.
"""

from tests.bugs import rig

from ._held_load import NAMES, Job


def count(what):
    return job.queue.stats(reader="train")[what]


job = Job(max_deliveries=1)
job.put(b"saved tokens")
job.take("train", 20).hand_back(failed=True)
rig.until(lambda: count("set_aside") == len(NAMES), 20, "setting all aside")
job.save_and_clear()
with job.load_held_at(lambda data: b"~queue" in data and b"prompt-" not in data):
    job.restart_the_node()
    if not rig.CONTROL and not rig.until(lambda: count("ready") == len(NAMES), 25):
        rig.missed_moment("the head has issued no tickets")
rig.until(lambda: count("set_aside") == len(NAMES), 10)
aside = count("set_aside")
rig.verdict(aside < len(NAMES), f"{aside} of {len(NAMES)} are set aside; loaded: {job.is_loaded}")
