"""A stopped cluster's etcd is backed up. One half starts alone, overwrites its keys and stops. etcd
is restored, and the other half does the same. Once all run, every key is right, but a loss is
counted. --control: etcd is not restored, and the second half starts with the first.
"""

from ._halves import run_halves

run_halves(repairs_end=True)
