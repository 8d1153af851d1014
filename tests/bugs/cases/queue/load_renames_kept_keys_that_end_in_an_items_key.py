"""A job notes each item's reward under `"job/rewards/" + key`, with the key that `batch.keys`
gives. The job is saved, and loaded on another node. A load that returns has stored all of the save.
Looks for rewards that miss. --control puts "/reward" after the item's key.
"""

# marks: open

from tests.bugs import rig

ITEMS = 50

source, target, folder = rig.Node(16).client(), rig.Node(16).client(), rig.folder()
queue = source.queue("job/rollouts")
queue.put_many([b"rollout"] * ITEMS)
with queue.take(ITEMS) as batch:
    own = {"job/rewards/" + key + "/reward" * rig.CONTROL: b"0.5" for key in batch.keys}
    results = source.put_many(own, keep=True, return_exceptions=True)
    batch.done()
rewards = {key: own[key] for key, each in zip(own, results, strict=True) if type(each) is int}
if rig.tally(source, rewards)["right"] < len(rewards):
    rig.setup_failed("the rewards were not stored")

source.save("job/", folder)
loaded = target.load(folder)
read = rig.tally(target, rewards)
rig.verdict(read["right"] < len(rewards), f"the rewards read {dict(read)} after {loaded}")
