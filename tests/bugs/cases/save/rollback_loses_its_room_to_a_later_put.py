"""A rollback has removed its prefix, and another program then keeps all that it can: of the memory,
of the table, or of the same job's share. Looks for a load that is Full, and for room that stays
promised afterwards. --control has no other writer.
"""

# marks: cores=2

import leasehold
from tests.bugs import rig


def roll_back(c, count, size, rival):
    values, folder = rig.keep_all(c, [f"job/state/{n}" for n in range(count)], size), rig.folder()
    c.save("job/state/", folder)
    refused = []

    def crowd(*_):
        if not rig.CONTROL and not refused and not c.contains("job/state/0"):
            keys = [f"{rival}{n}" for n in range(4 * count)]
            refused.append(rig.fill(c, keys, bytes(size), batch=100, keep=True))
            if refused[0] in (0, len(keys)):
                rig.setup_failed(f"{refused[0]} of {len(keys)} other puts were refused")

    try:
        c.load(folder, replace=True, progress=crowd)
    except leasehold.Error as error:
        rig.say(repr(error))
    lost = len(values) - rig.tally(c, values)["right"]
    c.remove_prefix("job/state/")
    return lost or rig.fill(c, [f"{rival}-{n}" for n in range(count // 4)], bytes(size), keep=True)


def job():
    c = rig.Node(64, **rig.LEAN).client(timeout=5)
    c.create_job("job/", limit=32 * rig.MiB)
    return c


lost = {
    "memory": roll_back(rig.Cluster(3, 32, **rig.LEAN).client(timeout=5), 400, 64 * rig.KiB, "b/"),
    "large values": roll_back(rig.Node(64, **rig.LEAN).client(timeout=5), 8, 5 * rig.MiB, "b/"),
    "table": roll_back(rig.Node(64, max_objects=1, **rig.LEAN).client(timeout=5), 20_000, 32, "b/"),
    "share": roll_back(job(), 300, 64 * rig.KiB, "job/other/"),
}
rig.verdict(any(lost.values()), f"keys lost, or else refused later: {lost}")
