"""A job of plain keys is at 70% of its limit. During a save it overwrites 4 of each 7 with values
of the same size. Looks for untouched keys that are gone from both the node and the save. --control
overwrites just after the save.
"""

# marks: open

from tests.bugs import rig

c, other, folder = rig.Node(256).client(), rig.Node(256).client(), rig.folder()
c.create_job("job/", limit=100 * rig.MiB)
cold = {key: rig.padded(key, 256 * rig.KiB) for key in (f"job/cold/{n}" for n in range(120))}
hot = [f"job/hot/{n}" for n in range(160)]
c.put_many(cold)
rig.fill(c, hot, bytes(256 * rig.KiB))
due = [1]


def step(*_):
    if due and due.pop():
        rig.fill(c, hot, b"n" * 256 * rig.KiB, batch=1)


saved = c.save("job/", folder, progress=None if rig.CONTROL else step)
step()
other.load(folder)
here, there = rig.tally(c, cold), rig.tally(other, cold)
rig.verdict(there["right"] < len(cold), f"node: {dict(here)}; save: {dict(there)}; {saved}")
