"""A trainer at step 100 is killed as it waits in `take(min_step=98)`. Its DataLoader's worker,
which never uses the client, outlives it by a few seconds. The job is rolled back to a save of step
50, and the reward worker finishes the saved items. Looks for items that the new trainer never gets.
--control gives the DataLoader no worker.
"""

import time

import leasehold
from tests.bugs import rig

COUNT = 60


def trainer(addresses):
    import torch

    queue = leasehold.Client(addresses).queue("job/groups")
    queue.take(wait=0.2, min_step=97)
    loader = torch.utils.data.DataLoader(range(1000), num_workers=0 if rig.CONTROL else 1)
    for _ in loader:
        rig.say("ready")
        queue.take(wait=60, min_step=98)


def main():
    cluster, folder = rig.Cluster(3, 64, **rig.FEW_THREADS), rig.folder()
    queue = cluster.c.queue("job/groups")

    def put_all(part, step):
        for n in range(COUNT):
            queue.put(b"x", item=f"50/{n}", part=part, parts=2, step=step)

    def finish_and_take():
        put_all("reward", None)
        return sum(queue.take(COUNT, at_least=COUNT, wait=3, min_step=48).done())

    put_all("tokens", 50)
    cluster.c.save("job/", folder)
    if finish_and_take() != COUNT:
        rig.setup_failed("the first run lost items")
    old = rig.role("trainer", cluster.addresses)
    rig.ready(old)
    rig.until(lambda: queue.stats()["takers"], 5, "the trainer's wait")
    old.kill()
    old.wait()
    loaded = cluster.c.load(folder, replace=True)["objects"]
    time.sleep(12)  # The job starts again.
    got = finish_and_take()
    dropped = queue.stats()["dropped"]
    return got == COUNT, f"{loaded} items were loaded, {got} delivered and {dropped} dropped"


rig.run(main, {"trainer": trainer})
