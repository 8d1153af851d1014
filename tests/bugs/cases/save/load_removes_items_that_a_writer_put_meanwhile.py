"""A save has the names of finished items of a queue with readers. A writer puts items of those
names during the load. Looks for a put that gives true and is never delivered. In the control, the
writer puts after the load.
"""

from tests.bugs import rig

from ._held_load import Job

job = Job()
job.put(b"first")
for reader in "reward", "train":
    job.take(reader, 20).done()
job.c.put("job/key", b"a saved value", keep=True)
job.save_and_clear()
with job.load_held_at(lambda data: b"~loading" in data):
    stored = sum(job.put(b"second"))
delivered = len(job.take("train", 20 if stored else 0))
rig.verdict(
    delivered != stored or not job.is_loaded,
    f"{stored} puts gave true, and {delivered} items were delivered; loaded: {job.is_loaded}",
)
