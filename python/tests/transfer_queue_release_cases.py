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
from leasehold import Client, Full, InvalidArgument, local
from transfer_queue_checkpoint_cases import DATA, KEYS, read, restart

FIXTURES = Path(__file__).parents[2] / "tests" / "fixtures"


@contextlib.contextmanager
def job_on(folder):
    with (
        local.node("1MiB", segment=f"{folder}/segment", max_objects=4096) as node,
        offline.ray_instance(),
    ):
        yield node
        tq.close()


@pytest.fixture(scope="module", params=["295c2d8", "c24f6d1"])
def released(request):
    archive = FIXTURES / f"transfer-queue-{request.param}.tar.gz"
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        subprocess.run(["tar", "--no-same-owner", "-xzf", archive, "-C", folder], check=True)
        with job_on(folder) as node:
            yield node, Path(folder)


pytestmark = pytest.mark.skipif(
    hasattr(tq.interface, "validate_checkpoint"), reason="0.2 refuses 0.1.11's files"
)


def test_rows_that_were_moved_are_restored_if_they_name_their_put_and_else_stay(released, tmp_path):
    old, folder = released
    Client(old.addresses).save("transfer-queue/", tmp_path / "save")
    with local.node("16MiB") as node:
        client = Client(node.addresses)
        client.load(tmp_path / "save")
        keys = [info.key for info in client.scan()]
        restart(node)
        try:
            with pytest.raises(InvalidArgument, match="cannot tell"):
                tq.load_checkpoint(folder / "versions")
            assert all(client.contains_many(keys))
            if any("field-sets" in key for key in keys):  # Rows have named their put since 0.3.0.
                client.remove_many([key for key in keys if "}/2@" in key])  # The torn sample.
                tq.load_checkpoint(folder / "versions")
                assert read(KEYS) == {"x": [1, 2], "odd/{name}": ["one", "two"]}
        finally:
            tq.close()


@pytest.mark.parametrize("name", ["copy", "versions"])
def test_a_checkpoint_of_the_release_loads(released, name):
    node, folder = released
    restart(node)
    tq.load_checkpoint(folder / name)
    assert read(KEYS) == {"x": [1, 2], "odd/{name}": ["one", "two"]}
    tq.kv_put("a", "train", {"x": torch.tensor(5)})
    assert read(KEYS) == {"x": [5, 2], "odd/{name}": ["one", "two"]}
    if "torn" in tq.kv_list("train")["train"]:
        with pytest.raises(tq.StorageKeyNotFoundError):
            read(["torn"])


def run_job(folder):
    """Its rows are of two generations, and an overwrite of "torn" has failed half way."""
    tq.kv_batch_put(KEYS, "train", DATA)
    tq.kv_put("b", "train", {"x": torch.tensor(0)})
    tq.save_checkpoint(f"{folder}/earlier", include_storage=False)
    tq.load_checkpoint(f"{folder}/earlier")
    tq.kv_put("b", "train", {"x": torch.tensor(2)})
    tq.kv_put("torn", "train", {"x": torch.tensor(1), "y": torch.ones(1)})
    tq.kv_put("filler", "other", {"y": torch.zeros(150_000)})
    with pytest.raises(Full):
        tq.kv_put("torn", "train", {"x": torch.tensor(2), "y": torch.zeros(150_000)})
    tq.kv_clear("filler", "other")
    assert tq.kv_batch_get("torn", "train", "x")["x"].tolist() == [2]


if __name__ == "__main__":
    offline.restart_isolated()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        with job_on(folder) as node:
            restart(node, wait=0)
            run_job(folder)
            tq.save_checkpoint(f"{folder}/copy")
            tq.save_checkpoint(f"{folder}/versions", include_storage=False)
        command = ["tar", "--sparse", "--hole-detection=raw", "-czf", sys.argv[1], "-C", folder]
        subprocess.run([*command, "segment", "copy", "versions"], check=True)
