"""Three machines run two containers each, with names of their own and no --host. All nodes stop,
one machine is rebooted, and etcd is emptied. All start together. The machine should count once, so
that the map is put back. --control: each node is given its machine's name as --host.
"""

import types
import uuid
from pathlib import Path

from tests.bugs import rig

ENTER = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && hostname "$1" && shift && exec "$@"'
boots = [Path(rig.folder(), "boot") for _ in range(3)]
for boot in boots:
    boot.write_text(f"{uuid.uuid4()}\n")


def each(i):
    wrapper = ["unshare", "--uts", "--mount", "sh", "-c", ENTER, str(boots[i // 2]), f"pod{i}"]
    host = f"machine{i // 2}" if rig.CONTROL else None
    return {"clock": types.SimpleNamespace(wrapper=wrapper), "host": host}


k = rig.Cluster(6, 32, each=each, **rig.LEAN)
expected = rig.keep_all(k.c, [f"k{i}" for i in range(500)], 200)
k.etcd.kill()
for node in k.nodes:
    node.kill()
for node in k.nodes[:2]:
    node.lose()
boots[0].write_text(f"{uuid.uuid4()}\n")
k.etcd.empty()
for node in k.nodes[::-1]:
    node.start(wait=False)
rig.until(lambda: rig.tally(k.client(timeout=2), expected)["right"] == len(expected), 20)
rig.say(k.nodes[-1].tail(2))
reads = rig.tally(k.client(timeout=2), expected)
rig.verdict(reads["right"] < len(expected), f"kept keys after 20 s: {dict(reads)}")
