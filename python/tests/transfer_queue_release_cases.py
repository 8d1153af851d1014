"""Run by test_transfer_queue.py: the checkpoints of a release load in this one.

Run as a script by a release's own Python, it makes that release's archive. Never write one anew.
"""

import contextlib
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
import torch
import transfer_queue as tq

import offline
from leasehold import local
from transfer_queue_checkpoint_cases import DATA, KEYS, read, restart

ARCHIVE = Path(__file__).parents[2] / "tests" / "fixtures" / "transfer-queue-295c2d8.tar.gz"


@contextlib.contextmanager
def job_on(folder):
    with (
        local.node("1MiB", segment=f"{folder}/segment", max_objects=4096) as node,
        offline.ray_instance(),
    ):
        yield node
        tq.close()


@pytest.fixture(scope="module")
def released():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        subprocess.run(["tar", "--no-same-owner", "-xzf", ARCHIVE, "-C", folder], check=True)
        with job_on(folder) as node:
            yield node, Path(folder)


@pytest.mark.parametrize("name", ["copy", "versions"])
def test_a_checkpoint_of_the_release_loads(released, name):
    node, folder = released
    restart(node)
    tq.load_checkpoint(folder / name)
    assert read(KEYS) == {"x": [1, 2], "odd/{name}": ["one", "two"]}
    tq.kv_put("a", "train", {"x": torch.tensor(5)})
    assert read(KEYS) == {"x": [5, 2], "odd/{name}": ["one", "two"]}


if __name__ == "__main__":
    offline.restart_isolated()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        with job_on(folder) as node:
            restart(node)
            tq.kv_batch_put(KEYS, "train", DATA)
            tq.save_checkpoint(f"{folder}/copy")
            tq.save_checkpoint(f"{folder}/versions", include_storage=False)
        command = ["tar", "--sparse", "--hole-detection=raw", "-czf", sys.argv[1], "-C", folder]
        subprocess.run([*command, "segment", "copy", "versions"], check=True)
