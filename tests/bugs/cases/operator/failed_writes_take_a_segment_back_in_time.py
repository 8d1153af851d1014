"""One node has its --segment on a disk. The processes end, that disk fails the pending writes, the
pages leave the cache, and the nodes start again, with no reboot. Looks for removed keys that return
and kept keys that miss: on a lone node, where all writes fail, and on three nodes with two copies,
where those from the slot tables on do. --control leaves the disk sound.
"""

import struct

from tests.bugs import rig

from ._disk import Disk


def tables_of(segment):
    with open(segment, "rb") as file:
        memory, _, _, log_entries = struct.unpack_from("4Q", file.read(48), 16)
    return -(-(128 * rig.KiB + 32 * log_entries * 16) // (2 * rig.MiB)) * 2 * rig.MiB + memory


def trial(alone):
    disk = Disk()
    own = {"segment": f"{disk.path}/segment"}
    if alone:
        nodes = [whole := rig.Node(16, **own, **rig.LEAN)]
    else:
        whole = rig.Cluster(3, 16, each=lambda i: {} if i else own, **rig.LEAN)
        whole.c.close()
        nodes = whole.nodes
    node = nodes[0]
    with whole.client(transport="tcp") as c:
        values = rig.keep_all(c, [f"old/{i}" for i in range(3000)], 200)
        disk.write_back(node.segment)
        blocks = disk.blocks_of(node.segment, 0 if alone else tables_of(node.segment))
        values |= rig.keep_all(c, [f"new/{i}" for i in range(300)], 200)
        removed = [*values][:1000]
        c.remove_many(removed)
        values |= dict.fromkeys(removed)
    for each in nodes:
        each.stop() if alone else each.kill()
    rig.CONTROL or disk.fail(blocks)
    error = disk.write_back(node.segment)
    disk.mend()
    disk.uncache(node.segment)
    for each in nodes:
        each.start(wait=False)
    if not node.is_ready():
        rig.say("refused:", node.tail(1))
        return {}
    alone or whole.settle()
    counts = rig.tally(whole.client(timeout=3), values)
    rig.say(f"the disk said {error}; damage logged: {'damage' in node.logged().lower()}")
    alone or rig.say(whole.brief())
    return dict(counts)


found = [trial(True), trial(False)]
bug = any({"missing", "came back", "wrong"} & set(each) for each in found)
rig.verdict(bug, f"alone: {found[0]}; one of three: {found[1]}")
