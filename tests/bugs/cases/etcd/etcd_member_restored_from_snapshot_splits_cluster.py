"""One of three etcd members dies, and is restored from a snapshot, which makes it an etcd of its
own; the other two keep their quorum and data. An idle cluster writes nothing, so the snapshot has
the present map. The editor loses its etcd connections for a second, turns to that URL, and goes
on there. --control: that member comes back empty.
"""

import time

from tests.bugs import rig
from tests.rig.etcd import etcd_identity

from ._three_members import etcdctl, judge_a_turn_to_it, lost, member, members, place, urls

folder = rig.folder()
etcdctl(urls[lost], "snapshot", "save", f"{folder}/backup").check_returncode()
members[lost].kill()
members[lost].wait()
time.sleep(1)
if not rig.CONTROL:
    restore = [
        "snapshot",
        "restore",
        f"{folder}/backup",
        *etcd_identity(*place(lost, [lost], folder)),
    ]
    etcdctl(urls[lost], *restore).check_returncode()
member(lost, [lost], folder)
judge_a_turn_to_it()
