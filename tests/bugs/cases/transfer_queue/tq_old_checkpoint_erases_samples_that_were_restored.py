"""A 0.3.0 checkpoint without storage erases its samples after `leasehold save` and `load`.

The job's prefix is moved to another node with `save` and `load`, which give new versions. Loading
the checkpoint must restore the samples, or be refused and leave them stored.
--control loads it on the first node.
"""

import subprocess

from . import _tq  # isort: skip

import transfer_queue as tq

from tests.bugs import rig


def main():
    old, archive = rig.folder(), "tests/fixtures/transfer-queue-c24f6d1.tar.gz"
    subprocess.run(["tar", "--no-same-owner", "-xzf", archive, "-C", old], check=True)
    node = rig.Node(1, segment=f"{old}/segment", max_objects=4096)
    if not rig.CONTROL:
        node.client().save("transfer-queue/", f"{old}/save")
        node = rig.Node(32)
        node.client().load(f"{old}/save")

    def rows():
        return sum("}/" in each.key for each in node.client().scan())

    before = rows()
    with _tq.job(node.address):
        try:
            tq.load_checkpoint(f"{old}/versions")
        except Exception as error:
            return not rig.CONTROL and rows() == before, f"the load was refused: {error}"
        try:
            got = tq.kv_batch_get(["a", "b"], "train", "x")["x"].tolist()
        except Exception as error:
            got = type(error).__name__
        return got == [1, 2], f"the load returned, left {rows()} of {before} rows, and x is {got}"


rig.run(main)
