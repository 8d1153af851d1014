"""A process writes to two jobs. One is full on every node, so its puts have nowhere better to go.
The process concludes the same of the other, whose own pair then evicts unread values while two
pairs are empty. In the control the jobs' prefixes differ before their first slash.
"""

# marks: cores=2

from tests.bugs import rig

cluster = rig.Cluster(6, 64, **rig.LEAN)
value = bytes(32 * rig.KiB)


def lost_beside(full, roomy):
    cluster.c.create_job(full, limit=12 * rig.MiB)
    cluster.c.create_job(roomy, limit=48 * rig.MiB)
    writers = [cluster.client_on(number) for number in range(6)]
    keys = []
    for _ in range(400):
        for writer in writers:
            writer.put_many_under(full, [value] * 4)
        keys += writers[0].put_many_under(roomy, [value] * 2)
    return cluster.c.contains_many(keys).count(False)


pairs = [("a/", "b/")] if rig.CONTROL else [("team/a/", "team/b/"), ("job1-", "job2-")]
lost = {roomy: lost_beside(full, roomy) for full, roomy in pairs}
rig.verdict(any(lost.values()), f"evicted from jobs that were half empty: {lost}")
