"""Run by test_transfer_queue.py. Each start of a job takes seconds, so a case tries much."""

import os
import threading
from unittest import mock

import pytest
import ray
import torch
import transfer_queue as tq
from omegaconf import OmegaConf
from tensordict import NonTensorStack, TensorDict

import leasehold
import leasehold.transfer_queue
import offline
from leasehold import _checkpoints, _pause, _rows, _samples, local
from waiting import until

KEYS = ["a", "b"]
DATA = TensorDict({"x": torch.tensor([1, 2]), "odd/{name}": NonTensorStack("one", "two")}, [2])


@pytest.fixture(scope="module")
def node():
    with local.node("64MiB") as running, offline.ray_instance():
        yield running


def restart(node, **settings):
    tq.close()
    until(lambda: not ray.util.list_named_actors(all_namespaces=True))
    backend = {
        "storage_backend": "Leasehold",
        "Leasehold": {"addresses": node.addresses, **settings},
    }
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

    def reuse_index_of_a(self):
        tq.kv_clear("a", "train")
        tq.kv_put("z", "train", {"x": torch.tensor(9), "odd/{name}": "nine"})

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


def save_while(action, folder, include_storage):
    """The action comes just after the controller has saved, and has a second to take effect."""
    rows, begun = _samples.Namespace.rows, []

    def late(namespace):
        if not begun and (folder.parent / f"{folder.name}.tmp" / "controller_state.pkl").exists():
            begun.append(action())
            ray.wait(begun, timeout=1)
        return rows(namespace)

    with mock.patch.object(_samples.Namespace, "rows", late):
        tq.save_checkpoint(folder, include_storage=include_storage)
    ray.get(begun[0], timeout=2)


@pytest.mark.parametrize("include_storage", [True, False])
def test_an_index_that_is_reused_during_a_save_gives_no_other_sample(
    node, tmp_path, include_storage
):
    restart(node)
    tq.kv_batch_put(KEYS, "train", DATA)
    worker = Worker.remote()
    ray.get(worker.read.remote(["a"]))
    save_while(worker.reuse_index_of_a.remote, tmp_path / "saved", include_storage)
    assert read(["z"])["x"] == [9]
    tq.load_checkpoint(tmp_path / "saved")
    assert read(["b"])["x"] == [2]
    if include_storage:
        assert read(["a"]) == {"x": [1], "odd/{name}": ["one"]}
    else:
        with pytest.raises(tq.StorageKeyNotFoundError):
            read(["a"])


def test_a_save_that_stalls_for_longer_than_writes_wait_fails(node, tmp_path):
    restart(node)
    tq.kv_batch_put(KEYS, "train", DATA)
    worker = Worker.remote()
    ray.get(worker.read.remote(["a"]))
    with mock.patch.object(_pause, "_TTL", 0.2), pytest.raises(Exception, match="save again"):
        save_while(worker.reuse_index_of_a.remote, tmp_path / "saved", True)
    assert ray.get(worker.read.remote(["z"])) == [9]


def test_a_copy_has_the_whole_of_a_put_that_was_under_way(node, tmp_path):
    restart(node)
    tq.kv_batch_put(KEYS, "train", DATA)
    job, write = tq.get_client().storage_manager._job, _checkpoints._write_archive

    def beside_a_put(*arguments):
        stamps = write(*arguments)
        patch.stop()
        _rows.write(job, {"x": torch.tensor([7]), "odd/{name}": ["seven"]}, [0], 1)
        return stamps

    patch = mock.patch.object(_checkpoints, "_write_archive", beside_a_put)
    patch.start()
    tq.save_checkpoint(tmp_path / "saved")
    tq.load_checkpoint(tmp_path / "saved")
    assert read(["a"]) == {"x": [7], "odd/{name}": ["seven"]}


def test_a_copy_never_has_half_of_an_overwrite(node, tmp_path):
    restart(node)
    tq.kv_batch_put(KEYS, "train", DATA)
    half_has_landed, may_go_on, put = threading.Event(), threading.Event(), _samples.Namespace.put

    def in_halves(namespace, cells):
        first, *others = cells
        versions = put(namespace, [first])
        half_has_landed.set()
        may_go_on.wait()
        return versions + put(namespace, others)

    rows = TensorDict({"x": torch.tensor([7]), "odd/{name}": NonTensorStack("seven")}, [1])
    writer = threading.Thread(target=tq.kv_batch_put, args=(["a"], "train", rows), daemon=True)
    with mock.patch.object(_samples.Namespace, "put", in_halves):
        writer.start()
        assert half_has_landed.wait(60)
    brief = mock.patch.object(_checkpoints, "_LANDING_TIME", 0.2)
    with brief, pytest.raises(Exception, match="only some fields of sample 0"):
        tq.save_checkpoint(tmp_path / "saved")
    assert not (tmp_path / "saved").exists()

    threading.Timer(1, may_go_on.set).start()
    with mock.patch.object(_checkpoints, "_LANDING_TIME", 60):
        tq.save_checkpoint(tmp_path / "saved")
    writer.join()
    tq.load_checkpoint(tmp_path / "saved")
    assert read(["a"]) == {"x": [7], "odd/{name}": ["seven"]}


def test_a_load_that_fails_leaves_the_job_as_it_was(node, client, tmp_path):
    restart(node, wait=0.1)
    tq.kv_batch_put(KEYS, "train", DATA)
    tq.save_checkpoint(tmp_path / "old", include_storage=False)
    tq.kv_put("large", "train", {"x": torch.zeros(40 << 20, dtype=torch.uint8)})
    tq.save_checkpoint(tmp_path / "large")
    tq.kv_clear("large", "train")
    tq.save_checkpoint(tmp_path / "cut")
    os.truncate(tmp_path / "cut" / "controller_state.pkl", 100)
    ray.get(Worker.remote().reuse_index_of_a.remote())
    client.put("another job's", bytes(40 << 20), keep=True)
    before = {info.key for info in client.scan() if "{" in info.key}

    for name, error in [("large", leasehold.Full), ("cut", RuntimeError)]:
        with pytest.raises(error):
            tq.load_checkpoint(tmp_path / name)
        assert read(["z", "b"]) == {"x": [9, 2], "odd/{name}": ["nine", "two"]}
        assert {info.key for info in client.scan() if "{" in info.key} == before
    client.remove("another job's")

    tq.load_checkpoint(tmp_path / "old")
    assert read(["b"])["x"] == [2]
    with pytest.raises(tq.StorageKeyNotFoundError):
        read(["a"])


def test_a_put_that_lands_after_a_take_over_fails_and_replaces_nothing(node, client, tmp_path):
    restart(node)
    tq.kv_batch_put(KEYS, "train", DATA)
    tq.save_checkpoint(tmp_path / "saved", include_storage=False)
    old_job = tq.get_client().storage_manager._job
    restart(node)
    put = _samples.Namespace.put

    def after_the_take_over(*arguments):
        with mock.patch.object(_samples.Namespace, "put", put):
            tq.load_checkpoint(tmp_path / "saved")
            tq.kv_put("b", "train", {"x": torch.tensor(5)})
        versions = put(*arguments)
        assert read(["b"])["x"] == [5]
        with pytest.raises(tq.StorageKeyNotFoundError):
            read(["a"])
        return versions

    with (
        mock.patch.object(_samples.Namespace, "put", after_the_take_over),
        pytest.raises(leasehold.InvalidArgument, match="checkpoint was loaded"),
    ):
        _rows.write(old_job, {"x": torch.tensor([7, 7])}, [0, 1], 1)
    assert read(["b"])["x"] == [5]


def test_a_second_take_over_fails_a_process_that_missed_the_first(node, client, tmp_path):
    restart(node)
    tq.kv_batch_put(KEYS, "train", DATA)
    tq.save_checkpoint(tmp_path / "saved", include_storage=False)
    restart(node)
    controller = tq.get_client().storage_manager.controller_info.id
    idle = _samples.Job(client, "transfer-queue", controller, {})
    tq.load_checkpoint(tmp_path / "saved")
    versions = tmp_path / "saved" / "controller_state.pkl.leasehold.json"
    third = _checkpoints.Load(_samples.Job(client, "third", "job", {}), versions, tmp_path / "none")
    third.begin()
    third.finish()
    with pytest.raises(leasehold.InvalidArgument, match="has taken"):
        idle.namespace()
    tq.close()


def test_the_two_halves_of_a_checkpoint_may_be_saved_apart_and_loaded_in_either_order(
    node, tmp_path
):
    restart(node)
    tq.kv_batch_put(KEYS, "train", DATA)
    tq.save_checkpoint(tmp_path / "full")
    tq.save_checkpoint(tmp_path / "saved", include_storage=False)
    tq.get_client().save_storage_checkpoint(str(tmp_path))
    restart(node)
    tq.load_checkpoint(tmp_path / "saved")
    assert read(KEYS)["x"] == [1, 2]

    tq.kv_clear(KEYS, "train")
    tq.get_client().load_controller_checkpoint(str(tmp_path / "full" / "controller_state.pkl"))
    tq.get_client().load_storage_checkpoint(str(tmp_path / "full"))
    assert read(KEYS)["x"] == [1, 2]
    tq.close()


@pytest.mark.parametrize("include_storage", [True, False])
def test_a_row_of_a_put_that_the_controller_heard_of_first_is_restored(
    node, tmp_path, include_storage
):
    restart(node)
    tq.kv_batch_put(KEYS, "train", DATA)
    _rows.write(tq.get_client().storage_manager._job, {"x": torch.tensor([7, 8])}, [0, 1], 1)
    for name in "first", "second":
        tq.save_checkpoint(tmp_path / name, include_storage=include_storage)
        tq.load_checkpoint(tmp_path / name)
        assert tq.kv_batch_get(KEYS, "train", select_fields="x")["x"].tolist() == [7, 8]
    tq.close()


def test_loads_in_turn_into_one_folder_give_the_newest_values_to_old_metadata(node, tmp_path):
    restart(node)
    tq.kv_batch_put(KEYS, "train", DATA)
    old = tq.get_client().kv_retrieve_meta(KEYS, "train")
    for number, include_storage in enumerate([False, True, False, True], 10):
        tq.save_checkpoint(tmp_path / "saved", include_storage=include_storage)
        tq.load_checkpoint(tmp_path / "saved")
        assert tq.get_client().get_data(old)["x"].tolist() == [1 if number == 10 else number - 1, 2]
        tq.kv_put("a", "train", {"x": torch.tensor(number)})
    tq.close()
