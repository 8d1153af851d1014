"""The last release's segments open whole from a disk, once their pages have left the cache."""

import json
import os
import subprocess
from pathlib import Path

from .conftest import ROOT
from .releases import NODES, call_etcd, etcd, listing, nodes_on, wait_until_whole

MACHINE_BOOT = 172  # In the header. A segment on a disk must be of this boot.


def test_no_key_is_taken_for_damaged(tmp_path):
    archive = ROOT / "tests" / "fixtures" / "release-22cea20.tar.gz"
    subprocess.run(["tar", "--no-same-owner", "-xzf", archive, "-C", tmp_path], check=True)
    facts = json.loads((tmp_path / "facts.json").read_text())
    boot = Path("/proc/sys/kernel/random/boot_id").read_bytes().strip()
    for name in NODES:
        with (tmp_path / name).open("r+b") as segment:
            os.pwrite(segment.fileno(), boot, MACHINE_BOOT)
            os.fdatasync(segment.fileno())
            os.posix_fadvise(segment.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    with etcd() as url:
        for record in facts["records"]:
            assert call_etcd(url, "put", record)
        with nodes_on(tmp_path, NODES, f"--etcd={url}") as nodes:
            wait_until_whole(nodes[0], len(NODES))
            assert listing(nodes[0]) == facts["cluster"]
