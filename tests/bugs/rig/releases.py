"""What an earlier release left behind. See tests/cli/releases.py."""

import base64
import json
import re
import subprocess
from pathlib import Path

from ...cli.releases import NODES, call_etcd
from .cluster import LEAN, Cluster
from .etcd import Etcd
from .programs import folder


def unpack_release(release):
    """An etcd with that release's records, and its three nodes' addresses and segments."""
    old, etcd, stored = Path(folder()), Etcd(), b""
    archive = f"tests/fixtures/release-{release}.tar.gz"
    subprocess.run(["tar", "--no-same-owner", "-xzf", archive, "-C", old], check=True)
    for record in json.loads((old / "facts.json").read_text())["records"]:
        assert call_etcd(etcd.url, "put", record)
        stored += base64.b64decode(record["value"])
    addresses = sorted({each.decode() for each in re.findall(rb"127\.0\.0\.1:\d{5}", stored)})
    assert len(addresses) == len(NODES), addresses
    return etcd, addresses, [old / name for name in NODES]


def upgraded_cluster(release, *, segments=True):
    """That release's three nodes, at their old addresses, running this build."""
    etcd, addresses, paths = unpack_release(release)

    def each(i):
        return {"listen": addresses[i], "segment": paths[i] if segments else None}

    return Cluster(len(NODES), 1, etcd=etcd, each=each, max_objects=1, **LEAN)
