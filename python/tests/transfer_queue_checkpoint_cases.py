"""Run by test_transfer_queue.py. Each start of a job takes seconds, so a case tries much."""

import contextlib
import functools
import itertools
import os
import shutil
import threading
import time
import urllib.parse
import zipfile
from concurrent.futures import ThreadPoolExecutor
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
from leasehold import _archive, _checkpoints, _pause, _samples, local
from transfer_queue_hooks import writing_by
from waiting import until

KEYS = ["a", "b"]
DATA = TensorDict({"x": torch.tensor([1, 2]), "odd/{name}": NonTensorStack("one", "two")}, [2])
SEVEN = {"x": torch.tensor(7), "odd/{name}": "seven"}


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


def test_a_copy_in_many_members_loads_and_so_does_one_with_a_member_for_each_row(node, tmp_path):
    restart(node)
    tq.kv_batch_put(KEYS, "train", DATA)
    with mock.patch.object(_archive, "_BATCH_BYTES", 300):
        tq.save_checkpoint(tmp_path / "new")
    shutil.copytree(tmp_path / "new", tmp_path / "old")
    with zipfile.ZipFile(tmp_path / "new" / _checkpoints.COPY_FILE) as new:
        assert {"0.rows", "1.rows"} < {*new.namelist()}
        copy = _archive.Archive(new)
        rows = {cell: row for batch in copy.rows(copy.sizes) for cell, row in batch.items()}
    with zipfile.ZipFile(tmp_path / "old" / _checkpoints.COPY_FILE, "w") as old:
        for (index, put, field), row in rows.items():
            old.writestr(f"{index}{put}/{urllib.parse.quote(field, safe='')}.bin", bytes(row))
    for name in ("new", "old"):
        restart(node)
        tq.load_checkpoint(tmp_path / name)
        assert read(KEYS) == {"x": [1, 2], "odd/{name}": ["one", "two"]}


def test_a_copy_whose_members_disagree_is_refused_and_the_samples_stay(node, tmp_path):
    restart(node)
    tq.kv_batch_put(KEYS, "train", DATA)
    tq.save_checkpoint(tmp_path / "saved")
    path = tmp_path / "saved" / _checkpoints.COPY_FILE
    with zipfile.ZipFile(path) as whole:
        rows, contents = whole.read("0.rows"), whole.read("rows.json")
    damaged = [{"0.rows": rows}, {"rows.json": contents}]
    damaged += [{"0.rows": rows, "rows.json": false} for false in ("[]", "[[[1,", "[[[1, 2]]]")]
    for members in damaged:
        with zipfile.ZipFile(path, "w") as copy:
            for name, data in members.items():
                copy.writestr(name, data)
        with pytest.raises(leasehold.InvalidArgument, match="damaged"):
            tq.load_checkpoint(tmp_path / "saved")
        assert read(KEYS) == {"x": [1, 2], "odd/{name}": ["one", "two"]}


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
        old_job.check_owns(old_job.at(None))
    tq.kv_put("d", "train", {"x": torch.tensor(4)})
    assert ray.get(worker.read.remote(["d"])) == [4]

    restart(node)
    tq.load_checkpoint(tmp_path / "saved")
    assert read(["a"])["x"] == [1]
    tq.close()


def save_while(action, folder, include_storage):
    """The action comes just after the controller has saved, and has a second to take effect."""
    write_note, begun = _checkpoints._Save.write_note, []

    def late(*arguments):
        begun.append(action())
        ray.wait(begun, timeout=1)
        write_note(*arguments)

    with mock.patch.object(_checkpoints._Save, "write_note", late):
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


@contextlib.contextmanager
def put_in_halves(key, fields):
    """Its first row lands before the body, and the others after. Gives its future."""
    half_has_landed, may_go_on = threading.Event(), threading.Event()

    def in_halves(store, rows):
        store(rows[:1])
        half_has_landed.set()
        may_go_on.wait()
        store(rows[1:])

    with ThreadPoolExecutor() as pool:
        with writing_by(in_halves):
            writer = pool.submit(tq.kv_put, key, "train", fields)
            assert half_has_landed.wait(60)
        try:
            yield writer
        finally:
            may_go_on.set()


def test_a_copy_has_the_rows_that_a_put_replaces_during_the_save(node, tmp_path):
    restart(node)
    tq.kv_batch_put(KEYS, "train", DATA)
    write_copy = _checkpoints._Save.write_copy

    def beside_a_put(save):
        pool.submit(tq.kv_put, "a", "train", SEVEN)
        until(lambda: read(["a"])["x"] == [7])
        write_copy(save)

    beside = mock.patch.object(_checkpoints._Save, "write_copy", beside_a_put)
    with ThreadPoolExecutor() as pool, beside:
        tq.save_checkpoint(tmp_path / "saved")
    tq.load_checkpoint(tmp_path / "saved")
    assert read(["a"]) == {"x": [1], "odd/{name}": ["one"]}


@pytest.mark.parametrize("second", ["odd/{name}", "added"])
def test_a_copy_never_has_half_of_an_overwrite(node, tmp_path, second):
    restart(node)
    tq.kv_batch_put(KEYS, "train", DATA)
    before = read(["a"])
    with put_in_halves("a", {"x": torch.tensor(7), second: "seven"}):
        tq.save_checkpoint(tmp_path / "during")
    tq.save_checkpoint(tmp_path / "after")
    tq.load_checkpoint(tmp_path / "during")
    assert read(["a"]) == before
    tq.load_checkpoint(tmp_path / "after")
    assert read(["a"]) == before | {"x": [7], second: ["seven"]}


@pytest.mark.parametrize("include_storage", [True, False])
def test_no_call_that_began_before_a_load_changes_what_it_restores(
    node, client, tmp_path, include_storage
):
    restart(node, prefix=tmp_path.name)
    queue = tq.get_client()
    tq.kv_batch_put(KEYS, "train", DATA, tags=[{"tag": 1}] * 2)
    tq.save_checkpoint(tmp_path / "saved", include_storage=include_storage)
    if include_storage:
        tq.kv_clear("a", "train")
    old = queue.kv_retrieve_meta(["z"], "train", create=True), queue.kv_retrieve_meta("b", "train")
    with put_in_halves("b", SEVEN) as writer:
        tq.load_checkpoint(tmp_path / "saved")
    assert isinstance(writer.exception(), leasehold.InvalidArgument)
    put = functools.partial(queue.put, TensorDict({"x": torch.tensor([9])}, [1]))
    for meta, call in itertools.product(old, [put, queue.set_custom_meta, queue.clear_samples]):
        with pytest.raises((leasehold.InvalidArgument, RuntimeError), match="was loaded"):
            call(meta)
    assert read(KEYS) == {"x": [1, 2], "odd/{name}": ["one", "two"]}
    assert tq.kv_list("train") == {"train": {key: {"tag": 1} for key in KEYS}}
    assert sum("{" in info.key for info in client.scan(tmp_path.name)) == 4


def test_a_load_that_fails_leaves_the_job_as_it_was(node, client, tmp_path):
    restart(node, wait=0.1, pack="none")
    tq.kv_batch_put(KEYS, "train", DATA)
    tq.save_checkpoint(tmp_path / "old", include_storage=False)
    tq.kv_put("large", "train", {"x": torch.zeros(5 << 20, dtype=torch.int64)})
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


def take_over(client, folder):
    """As another job's load does."""
    note = folder / "controller_state.pkl.leasehold.json"
    job = _samples.Job(client, "third", "job", {})
    job.take(_checkpoints._find_in_place(job, note, {}, False)[0])
    client.remove_prefix("third/")


def test_a_put_that_lands_after_a_take_over_fails_and_replaces_nothing(node, client, tmp_path):
    def rows():
        return {info.key: info.version for info in client.scan() if "{" in info.key}

    restart(node)
    tq.kv_batch_put(KEYS, "train", DATA)
    tq.save_checkpoint(tmp_path / "saved", include_storage=False)
    before = rows()
    with put_in_halves("a", SEVEN) as writer:
        take_over(client, tmp_path / "saved")
    with pytest.raises(leasehold.InvalidArgument, match="has taken"):
        writer.result()
    assert rows() == before


def test_a_second_take_over_fails_a_process_that_missed_the_first(node, client, tmp_path):
    restart(node)
    tq.kv_batch_put(KEYS, "train", DATA)
    tq.save_checkpoint(tmp_path / "saved", include_storage=False)
    restart(node)
    idle = Worker.remote()
    ray.get(idle.__ray_ready__.remote())
    tq.load_checkpoint(tmp_path / "saved")
    take_over(client, tmp_path / "saved")
    with pytest.raises(ray.exceptions.RayTaskError, match="has taken"):
        ray.get(idle.read.remote(["a"]))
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
def test_the_winner_of_two_puts_that_crossed_is_restored(node, tmp_path, include_storage):
    restart(node)
    with put_in_halves("a", SEVEN):
        tq.kv_batch_put(KEYS, "train", DATA)
    for name in "first", "second":
        tq.save_checkpoint(tmp_path / name, include_storage=include_storage)
        tq.load_checkpoint(tmp_path / name)
        assert read(KEYS) == {"x": [7, 2], "odd/{name}": ["seven", "two"]}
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


@pytest.mark.parametrize("include_storage", [True, False])
def test_no_checkpoint_lists_a_sample_that_was_lost(node, client, tmp_path, include_storage):
    restart(node, prefix=tmp_path.name)
    tq.kv_batch_put(KEYS, "train", DATA)
    tq.save_checkpoint(tmp_path / "saved")
    client.remove(next(info.key for info in client.scan(tmp_path.name) if "{" in info.key))
    with pytest.raises(Exception, match="no longer has 1 samples"):
        tq.save_checkpoint(tmp_path / "saved", include_storage=include_storage)
    with pytest.raises(Exception, match="no longer has 1 samples"):
        tq.get_client().save_storage_checkpoint(str(tmp_path / "saved"))
    tq.load_checkpoint(tmp_path / "saved")
    assert read(KEYS) == {"x": [1, 2], "odd/{name}": ["one", "two"]}

    tq.save_checkpoint(tmp_path / "in place", include_storage=False)
    tq.kv_clear("b", "train")
    for name, then in ("in place", "next"), ("next", "last"):
        tq.load_checkpoint(tmp_path / name)  # It cannot restore b, so saves go on without that.
        tq.save_checkpoint(tmp_path / then, include_storage=include_storage)
    tq.close()


def test_a_restored_sample_is_not_taken_for_expired_by_the_date_of_its_put(node, client, tmp_path):
    restart(node, prefix=tmp_path.name, ttl=3600)
    tq.kv_batch_put(KEYS, "train", DATA)
    tq.save_checkpoint(tmp_path / "saved")
    with mock.patch("time.time", lambda now=time.time: now() + 7200):
        tq.load_checkpoint(tmp_path / "saved")
        client.remove(next(info.key for info in client.scan(tmp_path.name) if "{" in info.key))
        with pytest.raises(Exception, match="no longer has 1 samples"):
            tq.save_checkpoint(tmp_path / "next")
    tq.close()


@pytest.mark.parametrize("order", [1, -1])
def test_storage_in_a_folder_of_its_own_is_loaded(node, client, tmp_path, order):
    controller, storage = str(tmp_path / "controller"), tmp_path / "storage"
    storage.mkdir()
    restart(node, prefix=tmp_path.name)
    tq.kv_batch_put(KEYS, "train", DATA)
    tq.get_client().save_storage_checkpoint(str(storage))
    tq.get_client().save_controller_checkpoint(controller)
    restart(node, prefix=tmp_path.name)
    client.remove_prefix(tmp_path.name)
    queue = tq.get_client()
    loads = (queue.load_storage_checkpoint, storage), (queue.load_controller_checkpoint, controller)
    for load, path in loads[::order]:
        load(str(path))
    assert read(KEYS)["x"] == [1, 2]
    tq.close()


@pytest.mark.parametrize("setting", [{"pack": "zip"}, {"transport": "pigeon"}])
def test_a_bad_setting_leaves_no_controller_for_the_next_init_to_wait_for(node, setting):
    with pytest.raises(leasehold.InvalidArgument):
        restart(node, **setting)
    until(lambda: not ray.util.list_named_actors(all_namespaces=True))
    backend = {"storage_backend": "Leasehold", "Leasehold": {"addresses": node.addresses}}
    tq.init(OmegaConf.create({"backend": backend}))
    tq.kv_batch_put(KEYS, "train", DATA)
    assert read(KEYS)["x"] == [1, 2]
    tq.close()
