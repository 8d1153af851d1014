"""Nodes log in to etcd as a user. etcd loses its data, and is started empty, as the runbook says.
It now has no users, and lets anyone in, but the nodes never put their map back.
--control has no user.
"""

from tests.bugs import rig

etcd = rig.Etcd()
cluster = rig.Cluster(3, 32, etcd=etcd, **rig.LEAN, **({} if rig.CONTROL else etcd.add_user()))
etcd.empty()
back = rig.until(
    lambda: b"head" in etcd.ctl("get", "--prefix", "--keys-only", "/leasehold/").stdout, 25
)
rig.verdict(not back, f"the map is {'back' if back else 'not back'}: {cluster.nodes[0].tail(1)}")
