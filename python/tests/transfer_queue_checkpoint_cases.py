"""Run by test_transfer_queue.py. Each start of a job takes seconds, so a case tries much."""

import pytest
import ray
import torch
import transfer_queue as tq
from omegaconf import OmegaConf
from tensordict import NonTensorStack, TensorDict

import leasehold
import leasehold.transfer_queue
import offline
from leasehold import local
from waiting import until

KEYS = ["a", "b"]
DATA = TensorDict({"x": torch.tensor([1, 2]), "odd/{name}": NonTensorStack("one", "two")}, [2])


@pytest.fixture(scope="module")
def node():
    with local.node("64MiB") as running, offline.ray_instance():
        yield running


def restart(node):
    tq.close()
    until(lambda: not ray.util.list_named_actors(all_namespaces=True))
    backend = {"storage_backend": "Leasehold", "Leasehold": {"addresses": node.addresses}}
    tq.init(OmegaConf.create({"backend": backend}))


def read(keys):
    return {field: column.tolist() for field, column in tq.kv_batch_get(keys, "train").items()}


def test_a_checkpoint_with_storage_restores_a_job_on_an_empty_cluster(node, client, tmp_path):
    restart(node)
    tq.kv_batch_put(KEYS, "train", DATA)
    tq.save_checkpoint(tmp_path / "saved")
    restart(node)
    assert [*client.scan()] == []
    for _ in range(2):
        tq.kv_put("a", "train", {"x": torch.tensor(9), "later": torch.ones(1)})
        tq.load_checkpoint(tmp_path / "saved")
        assert read(KEYS) == {"x": [1, 2], "odd/{name}": ["one", "two"]}

    archive = tmp_path / "saved" / "leasehold_samples.zip"
    archive.write_bytes(archive.read_bytes().replace(b"two", b"TWO"))
    with pytest.raises(leasehold.InvalidArgument, match="damaged"):
        tq.load_checkpoint(tmp_path / "saved")
    assert read(["b"])["odd/{name}"] == ["two"]

    tq.kv_clear(KEYS, "train")
    assert [info for info in client.scan() if "{" in info.key] == []
    tq.close()
    assert [*client.scan()] == []


@ray.remote(num_cpus=0)
class Worker:
    def __init__(self):
        tq.init()

    def read(self, keys):
        return tq.kv_batch_get(keys, "train")["x"].tolist()


def test_a_job_restarts_from_a_checkpoint_without_storage(node, tmp_path):
    restart(node)
    tq.kv_batch_put(KEYS, "train", DATA)
    tq.save_checkpoint(tmp_path / "saved", include_storage=False)
    tq.save_checkpoint(tmp_path / "full")
    tq.kv_clear(["b"], "train")
    tq.kv_put("c", "train", {"x": torch.tensor(3), "odd/{name}": "three"})  # It reuses b's index.
    old_job = tq.get_client().storage_manager._job

    restart(node)
    worker = Worker.remote()
    ray.get(worker.__ray_ready__.remote())
    tq.load_checkpoint(tmp_path / "saved")
    assert read(["a"]) == {"x": [1], "odd/{name}": ["one"]}
    assert ray.get(worker.read.remote(["a"])) == [1]
    with pytest.raises(tq.StorageKeyNotFoundError):
        read(["b"])
    with pytest.raises(leasehold.InvalidArgument, match="has taken"):
        old_job.namespace()
    tq.kv_put("d", "train", {"x": torch.tensor(4)})
    assert ray.get(worker.read.remote(["d"])) == [4]

    restart(node)
    tq.load_checkpoint(tmp_path / "saved")
    assert read(["a"])["x"] == [1]
    tq.close()
