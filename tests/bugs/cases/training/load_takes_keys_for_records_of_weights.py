"""A job with no weights has kept keys, and an item's parts, whose names contain `/.slots/` and
`/.after/`. Looks for one that a load leaves out. --control has the names without their dots.
"""

# marks: open

from tests.bugs import rig

names = ["x/slots/1", "x/after/1"] if rig.CONTROL else ["x/.slots/1", "x/.after/1"]
c, other, folder = rig.Node(64).client(), rig.Node(64).client(), rig.folder()
stored = rig.keep_all(c, [f"job/files/{name}" for name in names], 100)
c.queue("job/groups").put_many([b"a", b"b"], item="one", part=names, parts=2)
c.save("job/", folder)
other.load(folder)
keys, items = rig.tally(other, stored)["right"], len(other.queue("job/groups").take(wait=1))
rig.verdict((keys, items) != (2, 1), f"{keys} of 2 keys and {items} of 1 items came back")
