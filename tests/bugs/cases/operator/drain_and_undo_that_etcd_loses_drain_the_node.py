"""A drain and its undo go with etcd's data, before the command that waits for the drain has seen
it begin. The command gives its order again. --control: etcd keeps its data.
"""

from tests.bugs import rig

from ._undone_drain import drain_and_undo, etcd, resume_and_judge

drain_and_undo()
if not rig.CONTROL:
    etcd.empty()
rig.until(lambda: etcd.ctl("get", "/leasehold/default/map/head").stdout, 40, "the map's return")
resume_and_judge()
