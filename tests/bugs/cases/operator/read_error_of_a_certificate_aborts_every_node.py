"""Nodes run as deploy/slurm.sh runs them: no segments, and etcd's certificate on a shared file
system. That gives EIO for 4 s, during which etcd stalls too. Looks for nodes that abort, and kept
keys that miss. A link to /proc/self/mem gives the EIO. --control only stalls etcd.
"""

import os
import signal
import subprocess
import time
from types import SimpleNamespace

from tests.bugs import rig

own, url, quiet = rig.folder(), f"https://{rig.free_address()}", {"stderr": subprocess.DEVNULL}
cert, key, shared = f"{own}/cert", f"{own}/key", f"{own}/shared"
make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -subj /CN=etcd"
make += f" -addext subjectAltName=IP:127.0.0.1 -keyout {key} -out {cert}"
subprocess.run(make.split(), check=True, **quiet)
serve = f"etcd --data-dir {own}/data --listen-client-urls {url} --advertise-client-urls {url}"
etcd = rig.spawn(*serve.split(), "--cert-file", cert, "--key-file", key, **quiet)


def point_at(target):
    os.symlink(target, f"{shared}.new")
    os.replace(f"{shared}.new", shared)


point_at(cert)
settings = {"etcd_ca_file": shared, "segment": None, **rig.LEAN}
cluster = rig.Cluster(4, 16, etcd=SimpleNamespace(url=url), **settings)
values = rig.keep_all(cluster.c, [f"k/{i}" for i in range(2000)], 200)
rig.CONTROL or point_at("/proc/self/mem")
etcd.send_signal(signal.SIGSTOP)
time.sleep(4)
point_at(cert)
etcd.send_signal(signal.SIGCONT)
codes = [node.process.poll() for node in cluster.nodes]
rig.say(cluster.nodes[0].tail(2))
for node in cluster.nodes:
    node.running or node.start(wait=False)
cluster.settle()
counts = rig.tally(cluster.client(), values)
rig.verdict(any(codes) or counts["missing"], f"exit codes {codes}; kept keys: {dict(counts)}")
