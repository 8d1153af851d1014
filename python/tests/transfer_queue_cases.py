"""Run by test_transfer_queue.py."""

import numpy as np
import pytest
import ray
import torch
import transfer_queue as tq
from omegaconf import OmegaConf
from tensordict import NonTensorStack, TensorDict
from transfer_queue.metadata import extract_field_schema
from transfer_queue.storage.managers.simple_storage_manager import AsyncSimpleStorageManager

import leasehold
import leasehold.transfer_queue
import offline
from leasehold import local

KEYS = ["a", "b", "c"]


@pytest.fixture(scope="module")
def cache():
    with local.node("64MiB") as node, offline.ray_instance():
        backend = {"storage_backend": "Leasehold", "Leasehold": {"addresses": node.addresses}}
        tq.init(OmegaConf.create({"backend": backend}))
        client = leasehold.Client(node.addresses)
        yield client
        tq.kv_put("left over", "last", {"x": torch.ones(3)})
        tq.close()
        assert [*client.scan()] == []


def samples_in(cache):
    return [info.key for info in cache.scan() if "/fields/" not in info.key]


def jagged(rows):
    return torch.nested.as_nested_tensor(rows, layout=torch.jagged)


def batch():
    padded = torch.arange(15.0).reshape(3, 5)
    columns = {
        "dense": torch.randn(3, 4, 2).bfloat16(),
        "strided": torch.randn(4, 3).T,
        "long": jagged([torch.randn(n) for n in (16_352, 50_000, 16_353)]),
        "scalar": torch.tensor([0.5, 1.5, 2.5]),
        "single": torch.tensor([[True], [False], [True]]),
        "jagged": jagged([torch.arange(n) for n in (5, 0, 2)]),
        "holes": torch.nested.narrow(padded, 1, 0, torch.tensor([2, 5, 1]), layout=torch.jagged),
        "images": torch.nested.as_nested_tensor([torch.randn(n, n + 1) for n in (1, 2, 3)]),
        "text": NonTensorStack("one", "two", "three"),
        "mixed": NonTensorStack({"pixels": np.ones(2), "id": 1}, None, torch.ones(2)),
    }
    return TensorDict(columns, batch_size=3)


def rows_of(column):
    return column.tolist() if isinstance(column, NonTensorStack) else [*column.unbind()]


def form_of(column):
    rows = [
        (row.dtype, row.shape, row.tolist()) if isinstance(row, torch.Tensor) else repr(row)
        for row in rows_of(column)
    ]
    return type(column), getattr(column, "layout", None), rows


def test_columns_come_back_as_from_the_built_in_backend(cache):
    data = batch()
    tq.kv_batch_put(KEYS, "columns", data)
    found = tq.kv_batch_get(KEYS[::-1], "columns")
    assert set(found.keys()) == set(data.keys())
    for field, column in data.items():
        expected = AsyncSimpleStorageManager._pack_field_values(rows_of(column)[::-1])
        assert form_of(found.get(field)) == form_of(expected), field
    tq.kv_clear(KEYS, "columns")
    assert samples_in(cache) == []


def test_the_controller_is_told_the_usual_schema():
    data = batch()
    assert leasehold.transfer_queue._schema(data) == extract_field_schema(data)


def test_a_worker_joins_with_a_plain_init_and_adds_a_field(cache):
    @ray.remote(num_cpus=0)
    def score():
        tq.init()
        queue = tq.get_client()
        meta = queue.get_meta(["tokens"], 2, "train", task_name="score")
        rewards = torch.stack([row.sum() for row in queue.get_data(meta)["tokens"].unbind()])
        queue.put(TensorDict({"reward": rewards}, batch_size=2), meta)

    queue = tq.get_client()
    tokens = jagged([torch.tensor([1, 2, 3]), torch.tensor([10])])
    queue.put(TensorDict({"tokens": tokens}, batch_size=2), partition_id="train")
    ray.get(score.remote())
    meta = queue.get_meta(["reward"], 2, "train", task_name="train")
    assert queue.get_data(meta)["reward"].tolist() == [6, 10]
    queue.clear_samples(meta)
    assert samples_in(cache) == []


def test_clearing_frees_fields_that_only_some_samples_have(cache):
    tq.kv_put("a", "uneven", {"x": torch.ones(2), "only_a": torch.ones(2)})
    tq.kv_put("b", "uneven", {"x": torch.ones(5)})
    tq.kv_put("b", "uneven", {"x": torch.zeros(3)})
    assert [row.tolist() for row in tq.kv_batch_get(["a", "b"], "uneven")["x"]] == [[1, 1], [0] * 3]
    tq.kv_clear(["a", "b"], "uneven")
    assert samples_in(cache) == []


def test_a_data_parser_runs_before_the_put(cache):
    def parse(columns):
        return {"length": [torch.ones(length) for length in columns["length"]]}

    data = TensorDict({"length": NonTensorStack(1, 2, 3)}, batch_size=3)
    tq.kv_batch_put(KEYS, "parsed", data, data_parser=parse)
    assert [len(row) for row in tq.kv_batch_get(KEYS, "parsed")["length"]] == [1, 2, 3]
    tq.kv_clear(KEYS, "parsed")


def test_a_sample_that_is_gone_is_an_error(cache):
    tq.kv_put("a", "gone", {"x": torch.ones(2)})
    cache.remove_many(samples_in(cache))
    with pytest.raises(tq.StorageKeyNotFoundError):
        tq.kv_batch_get(["a"], "gone")


def test_an_unknown_setting_is_named(cache):
    controller = tq.get_client().storage_manager.controller_info
    with pytest.raises(leasehold.InvalidArgument, match="adresses"):
        leasehold.transfer_queue.LeaseholdStorageManager(controller, {"adresses": "127.0.0.1:1"})
