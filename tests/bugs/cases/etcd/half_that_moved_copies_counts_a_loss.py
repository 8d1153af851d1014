"""Each half of a stopped cluster runs alone, around a restore of etcd. A new node joins the first,
and may get copies. Every key is right, but a loss is counted. --control: etcd is not restored.
"""

from tests.bugs import rig

from ._halves import run_halves


def grow(cluster):
    new = cluster.add(wait=False)
    rig.until(lambda: any(new in chain for chain in cluster.chains()), 15)
    rig.until(lambda: not cluster.view()["partitions_repairing"], 30, "the moves' end")


run_halves(repairs_end=True, after_first=grow)
