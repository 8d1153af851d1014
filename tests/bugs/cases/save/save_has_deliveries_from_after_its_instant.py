"""During a save, the job puts a key, and only then takes its items and fails them. Looks for a save
that lacks the key, yet has the items set aside, so that a load never delivers them. --control does
the same just after the save.
"""

# marks: open

from tests.bugs import rig

c, other, folder = rig.Node(64).client(), rig.Node(64).client(), rig.folder()
queue = c.queue("job/q", max_deliveries=2)
queue.put_many([b"%d" % n for n in range(50)])


def go_wrong(*_):
    if c.put("job/marker", b"", keep=True, if_absent=True):
        while batch := queue.take(50, wait=0.2):
            batch.hand_back(failed=True)


c.save("job/", folder, progress=None if rig.CONTROL else go_wrong)
go_wrong()
other.load(folder)
if other.contains("job/marker"):
    rig.missed_moment("the key was put before the save's instant")
stats = other.queue("job/q", max_deliveries=2).stats()
rig.verdict(stats["ready"] < 50, f"of 50: {stats['ready']} ready, {stats['set_aside']} set aside")
