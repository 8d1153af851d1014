"""A loader stalls until a node gives it up. A writer adds a part with a `ttl` to its items, a
reader gets them without their saved parts, and they expire. Looks for a load that then succeeds.
In the control, the writer puts after the load.
"""

from tests.bugs import rig

from ._held_load import Job

job = Job()
job.put(b"saved tokens")
job.save_and_clear()
with job.load_held_at(lambda data: b"saved tokens" in data):
    job.restart_the_node()
    job.put(b"new", "note", ttl=3)
    batch = job.take("train")
    early = sum("tokens" not in item for item in batch)
    rig.until(lambda: job.queue.stats()["bytes"] == 0, 30, "the items' expiry")
if not early and not rig.CONTROL:
    rig.missed_moment("the items expired before they were taken")
rig.verdict(job.is_loaded and early, f"{early} lacked saved parts; loaded: {job.is_loaded}")
