"""Items have their last delivery during a repair that has no room, and then a machine is lost."""

from tests.bugs import rig

ITEMS, VALUE = 300, bytes(2048)


def judge(*, third_restarts, sound=0):
    """The `sound` items are never delivered. All are then put singly, to share partitions."""
    cluster = rig.Cluster(3, 32, lease_ttl="3s", rejoin_wait="1s", **rig.LEAN)
    away, lost, third = cluster.nodes
    client = cluster.client_on(1, timeout=60)
    queue = client.queue("rollouts", max_deliveries=1)
    untried = client.queue("untried", max_deliveries=1)
    if sound:
        for each in [queue] * ITEMS + [untried] * sound:
            each.put(VALUE)
    else:
        queue.put_many([VALUE] * ITEMS)
    for start in range(0, 21_000, 500):
        client.put_many({f"kept/{n}": VALUE for n in range(start, start + 500)}, keep=True)
    away.kill()
    if not cluster.until(lambda view: view["partitions_no_room"], 120):
        rig.setup_failed(f"the repair had room: {cluster.brief()}")

    def all_set_aside():
        queue.take(ITEMS, wait=1).hand_back(failed=True)
        return queue.stats()["set_aside"] == ITEMS

    def released():
        stats = queue.stats()
        return stats["ready"] + stats["set_aside"] == ITEMS

    rig.until(all_set_aside, 120, "setting the items aside")
    if third_restarts:
        third.kill()
    if not rig.CONTROL:
        lost.lose()
    for node in cluster.nodes:
        if not node.running:
            node.start(wait=False)
    rig.until(released, 180, "the end of the withholding")
    again = len(queue.take(ITEMS, wait=1))
    rig.until(lambda: untried.stats()["taken"] == 0, 60, "the release of the sound items")
    aside = sound - len(untried.take(ITEMS, at_least=max(sound, 1), wait=10 if sound else 0))
    rig.verdict(
        again or aside,
        f"{again} of {ITEMS} items that were set aside were delivered again, "
        f"and {aside} of {sound} that were never tried were not delivered",
    )
