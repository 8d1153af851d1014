"""Each half of a stopped cluster runs alone, around a restore of etcd, and the first stops while
its copies are rejoining. Every key is right, but a loss is counted. --control: etcd is not
restored.
"""

from ._halves import run_halves

run_halves(repairs_end=False)
