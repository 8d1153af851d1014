"""A scorer takes items of a `copies=1` queue, and stores each reward with an ordinary kept put,
under a key that has the item's key in it. One machine of three then reboots. A kept put with two
copies must outlast that. Looks for rewards that miss. --control gives the queue both copies.
"""

# marks: open

from tests.bugs import rig

ITEMS = 300

cluster = rig.Cluster(3, 32, **rig.LEAN)
c, copies = cluster.c, 2 if rig.CONTROL else 1
for number in range(3):
    writer = cluster.client_on(number).queue("job/rollouts", copies=copies)
    writer.put_many([b"rollout"] * (ITEMS // 3))

rewards, queue = {}, c.queue("job/rollouts", copies=copies)
while batch := queue.take(ITEMS, wait=1):
    own = {f"job/scores/{key}/reward": b"0.5" for key in batch.keys}
    results = c.put_many(own, keep=True, return_exceptions=True)
    rewards |= {key: own[key] for key, each in zip(own, results, strict=True) if type(each) is int}
    batch.done()

cluster.nodes[0].lose()
cluster.nodes[0].start()
lost = cluster.settle()["lost_partitions"]
read = rig.tally(c, rewards)
rig.verdict(
    read["right"] < len(rewards), f"the rewards read {dict(read)}; lost_partitions is {lost}"
)
