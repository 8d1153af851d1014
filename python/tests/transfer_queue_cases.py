"""Run by test_transfer_queue.py."""

import asyncio
import contextlib
import functools
import itertools
import pickle
import threading
import types
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import numpy as np
import pytest
import ray
import torch
import transfer_queue as tq
from hypothesis import assume, example, given
from hypothesis import strategies as st
from omegaconf import OmegaConf
from tensordict import NonTensorData, NonTensorStack, TensorDict
from transfer_queue.client import TransferQueueClient
from transfer_queue.metadata import extract_field_schema
from transfer_queue.storage.bootstrap.simple_storage_bootstrap import initialize_simple_storage

import leasehold
import leasehold.transfer_queue
import offline
import values
from leasehold import _ledger_link, _old_checkpoints, _samples, local
from transfer_queue_hooks import writing_by
from values import form_of

KEYS = ["a", "b", "c"]


@pytest.fixture(scope="module")
def node():
    with local.node("64MiB") as running, offline.ray_instance():
        yield running


@pytest.fixture(scope="module")
def cache(node):
    backend = {"storage_backend": "Leasehold", "Leasehold": {"addresses": node.addresses}}
    tq.init(OmegaConf.create({"backend": backend}))
    client = leasehold.Client(node.addresses)
    yield client
    tq.kv_put("left over", "last", {"x": torch.ones(3)})
    tq.close()
    assert [*client.scan()] == []


@pytest.fixture(scope="module")
def built_in(cache):
    """A client of the same controller, with the built-in backend."""
    settings = {"storage_backend": "SimpleStorage", "SimpleStorage": {"num_data_storage_units": 2}}
    conf = OmegaConf.create({"backend": settings}, flags={"allow_objects": True})
    units = initialize_simple_storage(conf)
    client = TransferQueueClient("built-in", tq.get_client().storage_manager.controller_info)
    client.initialize_storage_manager("SimpleStorage", conf.backend.SimpleStorage)
    yield client
    client.close()
    for unit in units.values():
        ray.kill(unit)


def samples_in(cache):
    return [info.key for info in cache.scan() if "{" in info.key]


def keys_of(meta, field):
    manager = tq.get_client().storage_manager
    look_up = manager._ledger.call("look_up", _ledger_link.samples_of(meta), [field])
    prefix, [places] = asyncio.run(look_up)
    return [manager._job.at(prefix).key(0, place, field) for place in places]


def jagged(rows):
    return torch.nested.as_nested_tensor(rows, layout=torch.jagged)


def with_ragged_dimension_set_by_hand(lengths):
    """As verl leaves the position ids of a vision model."""
    ids = torch.arange(4 * sum(lengths)).reshape(4, -1)
    ids = torch.nested.nested_tensor_from_jagged(ids, torch.tensor([0, *lengths]).cumsum(0))
    ids._ragged_idx = 2
    return ids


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
        "ids": with_ragged_dimension_set_by_hand([5, 7, 2]),
        "few ids": with_ragged_dimension_set_by_hand([1, 2, 1]),
        "images": torch.nested.as_nested_tensor([torch.randn(n, n + 1) for n in (1, 2, 3)]),
        "text": NonTensorStack("one", "two", "three"),
        "mixed": NonTensorStack({"pixels": np.ones(2), "id": 1}, None, torch.ones(2)),
    }
    return TensorDict(columns, batch_size=3)


def lists(items, count):
    return st.lists(items, min_size=count, max_size=count)


@st.composite
def columns(draw, count):
    """A column of any kind that the built-in backend takes."""
    shapes = values.shapes.map(lambda shape: (count, *shape))
    dense = values.tensors(values.COMMON_DTYPES, shapes.filter(all))
    # A row of one element with a stride would stop a storage unit of the built-in backend.
    tensor_rows = values.tensors(values.COMMON_DTYPES, values.shapes.filter(all)).filter(
        lambda row: row.numel() > 1 or row.flatten().stride() == (1,)
    )
    dtypes = st.sampled_from(["f4", "i8", "?", "U3", "S2", "M8[s]"]).map(np.dtype)
    plain = st.one_of(
        st.none(),
        st.booleans(),
        st.integers(-(2**63), 2**63),
        st.floats(),
        st.text(max_size=3),
        st.binary(max_size=3),
        values.numpy_arrays(dtypes),
        values.numpy_arrays(dtypes, st.just(())).map(lambda array: array[()]),
        tensor_rows,
    )
    items = st.recursive(
        plain,
        lambda inner: st.one_of(
            st.lists(inner, max_size=3),
            st.tuples(inner, inner),
            tensor_rows.map(lambda row: {"state": TensorDict({"x": row})}),
            st.dictionaries(st.text(max_size=2), inner, max_size=2),
            st.builds(types.SimpleNamespace, field=inner),
        ),
        max_leaves=3,
    )
    rows = lists(items, count) | lists(tensor_rows, count) | lists(st.text(max_size=3), count)
    return draw(
        st.one_of(
            dense,
            values.nested_tensors(st.just(count)),
            values.numpy_arrays(dtypes, shapes.filter(all)),
            rows,
            rows.map(values.object_array),
            lists(st.text(max_size=3), 2 * count).map(lambda x: np.array(x, object).reshape(-1, 2)),
            rows.map(lambda rows: NonTensorStack(*map(NonTensorData, rows))),
            rows.map(lambda rows: NonTensorData(rows, batch_size=[count])),
            rows.map(lambda rows: NonTensorData([*rows, "spare"], batch_size=[count])),
        )
    )


@st.composite
def batches(draw):
    """A batch, and the positions of some samples to read."""
    count = draw(st.integers(1, 4))
    fields = draw(st.dictionaries(st.sampled_from(["a", "b/{c}"]), columns(count), min_size=1))
    positions = draw(st.lists(st.integers(0, count - 1), min_size=1, max_size=3))
    return TensorDict(fields, [count]), positions


def put_and_get(queue, data, positions, **options):
    meta = queue.put(data, partition_id="columns", **options)
    try:
        found = queue.get_data(meta.select_samples(positions))
        return {field: form_of(column) for field, column in found.items()}
    finally:
        queue.clear_samples(meta)


@values.examples(200)
@given(case=batches())
@example(case=(batch(), [2, 1, 0]))
@example(case=(TensorDict({"uid": np.array(["a", "b", "c"], dtype=object)}, [3]), [1]))
@example(case=(TensorDict({"uid": np.array(["a", "b", "c"])}, [3]), [1]))
def test_columns_come_back_as_from_the_built_in_backend(cache, built_in, case):
    found = put_and_get(tq.get_client(), *case)
    assert samples_in(cache) == []
    try:
        expected = put_and_get(built_in, *case)
    except RuntimeError as error:
        assume("stride(-1) must be 1" not in str(error))  # It fails on one element with a stride.
        raise
    assert found == expected


def test_columns_that_the_built_in_backend_cannot_give_back_come_back_right(cache):
    records = np.array([(1, 1.5), (2, 2.5), (3, 3.5)], "i4,f8")
    inner = TensorDict({"x": torch.arange(3), "text": NonTensorStack("a", "b", "c")}, [3])
    rows = NonTensorStack(*map(NonTensorData, records[:, None]))
    columns = {"inner": inner, "records": rows, "same": "for all"}
    tq.kv_batch_put(KEYS, "more", TensorDict(columns, [3]))
    found = tq.kv_batch_get(["c", "a"], "more")
    assert (found["inner", "x"].tolist(), found["inner", "text"]) == ([2, 0], ["c", "a"])
    assert [row.tolist() for row in found["records"]] == [[(3, 3.5)], [(1, 1.5)]]
    assert found["same"] == ["for all"] * 2
    tq.kv_clear(KEYS, "more")


def test_a_parser_is_given_the_same_as_in_the_built_in_backend(cache, built_in):
    def parse(columns):
        columns["dense"] *= 2
        columns["uid"] = [f"{type(columns['uid'])} {uid}" for uid in columns["uid"]]
        columns["pairs"] = [repr(pair) for pair in columns["pairs"]]
        return columns

    uid, pairs = np.array(["a", "b", "c"], dtype=object), NonTensorStack((1, 2), (3,), ())
    data = TensorDict({"dense": torch.ones(3), "uid": uid, "pairs": pairs}, [3])
    found = put_and_get(tq.get_client(), data, [2, 0], data_parser=parse)
    assert data["dense"].tolist() == [1, 1, 1]
    assert found == put_and_get(built_in, data, [2, 0], data_parser=parse)


def test_a_column_with_too_few_rows_or_none_is_refused(cache):
    for value, cause in [(["a"], "1 rows for 3"), (("a", "b", "c"), "has no rows")]:
        data = TensorDict({"x": NonTensorData(value, batch_size=[3])}, [3])
        with pytest.raises(leasehold.InvalidArgument, match=cause):
            tq.kv_batch_put(KEYS, "refused", data)
    assert samples_in(cache) == []


@pytest.mark.parametrize("pack", ["ints", "lz4", "none"])
def test_packed_and_plain_rows_of_a_column_come_back_as_from_the_built_in_backend(
    cache, built_in, node, pack
):
    ids = [torch.randint(150_000, (n,)) for n in (700, 3, 100_000, 29_000)]
    columns = {
        "ids": jagged(ids),
        "some noise": jagged([ids[0], ids[1], torch.randint(1 << 62, (9000,)), ids[3] - 100]),
        "masks": torch.ones(4, 3, 900, dtype=torch.bool),
        "zeros": torch.zeros(4, 5000),
        "mixed": NonTensorStack(ids[0].int(), "a" * 999, ids[2], None),
    }
    data = TensorDict(columns, [4])
    writer = TransferQueueClient(pack, tq.get_client().storage_manager.controller_info)
    writer.initialize_storage_manager("Leasehold", {"addresses": node.addresses, "pack": pack})
    meta = writer.put(data, partition_id="packed")
    sizes = {f: sum(map(len, cache.get_many(keys_of(meta, f)))) for f in columns}
    assert (sizes["ids"] < sum(row.nbytes for row in ids) / 3) == (pack != "none")
    assert (sizes["zeros"] < 20_000) == (pack == "lz4")
    found = tq.get_client().get_data(meta.select_samples([3, 2, 0, 1, 2]))
    writer.clear_samples(meta)
    writer.close()
    forms = {field: form_of(column) for field, column in found.items()}
    assert forms == put_and_get(built_in, data, [3, 2, 0, 1, 2])


@pytest.mark.parametrize(
    ("at", "false"), [(0, b"load\0"), (32, b"\1"), (37, b"\1"), (39, b"\xff"), (128, b"\xff")]
)
def test_a_packed_row_with_a_false_header_is_refused(cache, at, false):
    tq.kv_put("a", "false", {"x": torch.arange(5000)})
    [key] = samples_in(cache)
    row = bytearray(cache.get(key))
    row[at : at + len(false)] = false
    cache.put(key, row, keep=True)
    with pytest.raises(leasehold.InvalidArgument, match=r"damaged|cannot hold"):
        tq.kv_batch_get(["a"], "false")
    tq.kv_clear(["a"], "false")


def test_a_put_leaves_every_tensor_resizable(cache):
    dense, inside = torch.ones(3, 2), torch.ones(2)
    data = TensorDict({"dense": dense, "inside": NonTensorStack(*[{"x": inside}] * 3)}, [3])
    put_and_get(tq.get_client(), data, [0])
    assert all(tensor.untyped_storage().resizable() for tensor in (dense, inside))


def test_neighbouring_samples_of_an_earlier_release_share_a_group_whatever_the_prefix(node):
    client = leasehold.Client(node.addresses)
    job = leasehold._samples.Job(client, "team/{a}", "job", {})
    cells = itertools.product(range(64), ["@1", "@2"], ["x", "{y}"])
    keys = [job.at(None).key(*cell) for cell in cells]
    assert len({key[key.index("{") : key.index("}")] for key in keys}) == 8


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
    meta = queue.get_meta(["tokens", "reward"], 2, "train", task_name="train")
    rewards = {len(row["tokens"]): row["reward"].item() for row in queue.get_data(meta).unbind(0)}
    assert rewards == {3: 6, 1: 10}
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


def test_closing_a_second_client_removes_nothing(cache, node):
    tq.kv_put("a", "second", {"x": torch.tensor(1)})
    second = TransferQueueClient("second", tq.get_client().storage_manager.controller_info)
    second.initialize_storage_manager("Leasehold", {"addresses": node.addresses})
    second.close()
    assert tq.kv_batch_get("a", "second")["x"].tolist() == [1]
    tq.kv_clear("a", "second")


def row(**fields):
    return TensorDict({field: torch.tensor([number]) for field, number in fields.items()}, [1])


def numbers(data):
    return {field: column.item() for field, column in data.items()}


@contextlib.contextmanager
def next_call(cls, name, instead):
    """`instead` is given the real method, and then the call's arguments."""

    def once(self, *arguments, **options):
        patch.stop()
        return instead(functools.partial(getattr(self, name), **options), *arguments)

    patch = mock.patch.object(cls, name, once)
    patch.start()
    try:
        yield
    finally:
        patch.stop()


@pytest.fixture
def queue(cache):
    """A client whose partition "p" must leave no row behind."""
    yield tq.get_client()
    tq.get_client().clear_partition("p")
    assert samples_in(cache) == []


@pytest.mark.parametrize(
    ("error", "wait", "persists"),
    [(leasehold.Full, 0, False), (leasehold.Full, 0.5, True), (leasehold.Unavailable, None, False)],
)
def test_an_overwrite_that_fails_half_way_changes_nothing(cache, queue, error, wait, persists):
    def half(store, rows):
        store(rows[:-1])
        raise error("not the last")

    meta = queue.put(row(x=1, y=1), partition_id="p")
    with pytest.MonkeyPatch.context() as patch, writing_by(half, once=not persists):
        if wait is not None:  # A put that lacks room tries again for so long.
            patch.setattr(queue.storage_manager._samples, "_wait", wait)
        with pytest.raises(error):
            queue.put(row(x=2, y=2), meta)
    assert (numbers(queue.get_data(meta)), len(samples_in(cache))) == ({"x": 1, "y": 1}, 2)
    queue.put(row(x=3, y=3), meta.copy())
    queue.put(row(y=4), meta.copy())
    assert (numbers(queue.get_data(meta)), len(samples_in(cache))) == ({"x": 3, "y": 4}, 2)


def test_two_puts_that_cross_leave_one_of_them_whole(queue):
    def crossed(put, cells):
        first, second = cells
        put([first])
        tq.kv_batch_put(["k"], "p", row(x=2, y=2))
        put([second])

    with writing_by(crossed):
        tq.kv_batch_put(["k"], "p", row(x=1, y=1))
    assert numbers(tq.kv_batch_get("k", "p")) == {"x": 1, "y": 1}


def test_a_put_is_unseen_until_it_takes_effect_once(queue):
    def overtaken(put, cells):
        put(cells)
        assert numbers(tq.kv_batch_get("k", "p")) == {"x": 0, "y": 0}
        tq.kv_batch_put(["k"], "p", row(y=2))
        assert numbers(tq.kv_batch_get("k", "p")) == {"x": 0, "y": 2}

    tq.kv_batch_put(["k"], "p", row(x=0, y=0))
    with writing_by(overtaken):
        tq.kv_batch_put(["k"], "p", row(x=1, y=1))
    assert numbers(tq.kv_batch_get("k", "p")) == {"x": 1, "y": 1}


def test_a_read_whose_rows_are_replaced_before_it_holds_them_gets_the_new_ones(queue):
    def overtaken(lease_many, keys):
        tq.kv_batch_put(["b"], "p", row(x=3))
        return lease_many(keys)

    tq.kv_batch_put(["a", "b"], "p", torch.cat([row(x=1), row(x=2)]))
    with next_call(leasehold.Client, "lease_many", overtaken):
        assert tq.kv_batch_get(["a", "b", "a"], "p")["x"].tolist() == [1, 3, 1]


def test_a_row_that_lands_after_its_put_has_failed_replaces_nothing(queue):
    held = []

    def hold(put, cells):
        held.append(functools.partial(put, [*cells]))
        raise leasehold.Unavailable("a proxy holds it")

    meta = queue.put(row(x=1), partition_id="p")
    with writing_by(hold), pytest.raises(leasehold.Unavailable):
        queue.put(row(x=2), meta)
    queue.put(row(x=3), meta)
    held[0]()
    assert numbers(queue.get_data(meta)) == {"x": 3}


@contextlib.contextmanager
def busy_controller(queue):
    """A `get_meta` keeps its thread until the body ends."""

    def hold_next_scan(controller):
        controller.has_begun, controller.may_end = threading.Event(), threading.Event()

        def scan(*_):
            del controller.scan_data_status
            controller.has_begun.set()
            raise TimeoutError("let go" if controller.may_end.wait(20) else "ran out")

        controller.scan_data_status = scan

    def in_controller(call):
        controller = ray.get_actor("TransferQueueController", namespace="transfer_queue")
        return ray.get(controller.__ray_call__.remote(call))

    in_controller(hold_next_scan)
    with ThreadPoolExecutor() as pool:
        waiter = pool.submit(queue.get_meta, ["x"], 2, "p", task_name="train")
        assert in_controller(lambda controller: controller.has_begun.wait(60))
        yield
        in_controller(lambda controller: controller.may_end.set())
    assert "let go" in str(waiter.exception())


def test_a_read_does_not_wait_behind_a_get_meta_that_waits_for_samples(queue):
    meta = queue.put(row(x=1), partition_id="p")
    with busy_controller(queue):
        assert numbers(queue.get_data(meta)) == {"x": 1}


def test_a_cancelled_clear_has_taken_effect_when_it_ends(cache, queue):
    async def cancel():
        with busy_controller(queue):
            clear = asyncio.create_task(queue.async_clear_samples(meta))
            for _ in range(3):
                await asyncio.wait([clear], timeout=0.1)
                assert clear.cancel()
        await asyncio.wait([clear])
        assert clear.cancelled()

    meta = queue.put(row(x=1), partition_id="p")
    asyncio.run(cancel())
    with pytest.raises(tq.StorageKeyNotFoundError):
        queue.get_data(meta)
    cache.remove_many(samples_in(cache))  # As a clear would, half a minute later.


@pytest.mark.parametrize("call", [("clear",), ("tag", [({"late": True}, False)])])
def test_a_call_with_no_answer_fails_and_takes_no_effect_after_a_later_one(queue, call):
    tq.kv_batch_put(["k"], "p", row(x=1))
    samples, manager = (
        _ledger_link.samples_of(queue.kv_retrieve_meta("k", "p")),
        queue.storage_manager,
    )
    link = _ledger_link.LedgerLink(manager.zmq_context, manager.controller_info, "impatient")
    assert link._main._timeout == link._side._timeout == 200
    link._main._timeout = 1
    with contextlib.closing(link), busy_controller(queue):
        with pytest.raises(leasehold.Unavailable, match="has not answered"):
            asyncio.run(link.call(call[0], samples, *call[1:]))
        asyncio.run(link.call("look_up", samples, ["x"]))
    for _ in range(2):  # The controller serves its sockets in turn.
        assert tq.kv_list("p") == {"p": {"k": {}}}


@pytest.mark.parametrize("first", [torch.ones(2, dtype=torch.int32), None])
def test_a_put_that_the_controller_cannot_describe_changes_nothing(cache, queue, first):
    tq.kv_put("a", "p", {"w": torch.tensor(1), "x": first}, tag={"put": 1})
    before = samples_in(cache), queue.kv_retrieve_meta("a", "p").field_schema
    unlike = jagged([torch.ones(2), torch.ones(3)])
    data = TensorDict({"w": torch.ones(2, 5).long(), "x": unlike, "y": torch.ones(2)}, [2])
    with pytest.raises(leasehold.InvalidArgument, match="'x' is unlike"):
        tq.kv_batch_put(["a", "b"], "p", data, tags=[{"put": 2}] * 2)
    assert (samples_in(cache), queue.kv_retrieve_meta("a", "p").field_schema) == before
    assert tq.kv_list("p")["p"]["a"] == {"put": 1}


def test_calls_may_each_come_from_a_new_event_loop(queue):
    """As verl's do."""

    def overwrite_and_read(number):
        meta = asyncio.run(queue.async_put(row(x=0), partition_id="p"))
        asyncio.run(queue.async_put(row(x=number), meta))
        data = asyncio.run(queue.async_get_data(meta))
        asyncio.run(queue.async_clear_samples(meta))
        return numbers(data)["x"]

    with ThreadPoolExecutor(4) as pool:
        assert [*pool.map(overwrite_and_read, range(100))] == [*range(100)]


@pytest.mark.parametrize("has_tags", [False, True])
def test_a_batch_that_fills_most_of_the_cluster_can_be_overwritten(cache, queue, has_tags):
    keys = [str(i) for i in range(50)]
    for turn in range(3):  # Integers would be packed, and fill nothing.
        rows = [torch.full([(1 << 17) + i * turn], i + turn).double() for i in range(50)]
        data = TensorDict({"x": jagged(rows), "y": torch.arange(50)}, [50])
        tq.kv_batch_put(keys, "p", data, tags=[{key: turn} for key in keys] if has_tags else None)
        assert tq.kv_list("p")["p"] == {key: {key: turn} if has_tags else {} for key in keys}
        got = tq.kv_batch_get(keys, "p")
        assert all(map(torch.equal, got["x"].unbind(), rows))
        assert (got["y"].tolist(), len(samples_in(cache))) == ([*range(50)], 100)


def test_an_overwrite_in_parts_goes_on_past_samples_that_are_cleared_meanwhile(cache, queue):
    def put(value):
        rows = torch.full([50, 1 << 17], value, dtype=torch.float64)
        tq.kv_batch_put(keys, "p", TensorDict({"x": rows}, [50]))

    def clear_after_a_part(*arguments, **options):
        store(*arguments, **options)
        tq.kv_clear([keys[30], keys[49]], "p")

    keys, store = [str(i) for i in range(50)], _samples.Namespace.put
    put(1)
    with mock.patch.object(_samples.Namespace, "put", clear_after_a_part):
        put(2)
    got = tq.kv_batch_get(keys[:30] + keys[31:49], "p")["x"]
    assert ({*got.values().unique().tolist()}, len(samples_in(cache))) == ({2}, 48)


def test_an_old_checkpoint_with_no_order_of_rows_still_loses_a_torn_sample():
    def kept(wrote):
        puts = [("x", 1, ["x", "y"]), ("y", 2, wrote)]
        rows = [
            _old_checkpoints._Row(0, "", field, put, fields, None, True)
            for field, put, fields in puts
        ]
        return [*_old_checkpoints._sound(rows, {0: {}})[0]]

    assert (kept(["y"]), kept(["x", "y"])) == (["x", "y"], [])


def reuse_index(queue, meta):
    queue.clear_samples(meta)
    metas = iter(lambda: queue.put(row(x=2), partition_id="p"), None)
    return next(each for each in metas if each.global_indexes == meta.global_indexes)


def test_the_metadata_of_a_cleared_sample_does_not_reach_the_next_with_its_index(queue):
    given = queue.put(row(x=1), partition_id="p")
    old = pickle.loads(pickle.dumps(given.concat(given.select_fields(["x"]).chunk(1))))
    new = reuse_index(queue, old)
    with pytest.raises(tq.StorageKeyNotFoundError):
        queue.get_data(old)
    with pytest.raises(tq.StorageKeyNotFoundError):
        queue.put(row(x=3), old)
    queue.clear_samples(old)
    assert numbers(queue.get_data(new)) == {"x": 2}


def test_a_put_whose_sample_is_cleared_meanwhile_goes_with_it(queue):
    def late(put, cells):
        metas.append(reuse_index(queue, metas[0]))
        return put(cells)

    metas = [queue.put(row(x=1), partition_id="p")]
    with writing_by(late):
        queue.put(row(x=3), metas[0])
    assert numbers(queue.get_data(metas[1])) == {"x": 2}


def test_a_dead_writers_rows_go_with_their_samples_and_take_no_others(cache, queue):
    meta = queue.put(torch.cat([row(x=1), row(x=2)]), partition_id="p")
    stays = queue.put(row(x=3), partition_id="p")
    manager = queue.storage_manager
    for _ in range(20):  # The id of one put begins with that of another.
        begin = manager._ledger.call("begin", _ledger_link.samples_of(meta), ["y"])
        prefix, put, _ = asyncio.run(begin)
        asyncio.run(manager._job.at(prefix).place(put, [b"a", b"b"], 0))
    queue.clear_samples(meta.select_samples([0]))
    assert {*samples_in(cache)} == {*keys_of(stays, "x"), *keys_of(meta.select_samples([1]), "x")}
    assert numbers(queue.get_data(meta.select_samples([1]))) == {"x": 2}
    queue.clear_samples(meta.select_samples([1]))
    assert samples_in(cache) == keys_of(stays, "x")


@pytest.mark.parametrize("clears_first", [False, True])
def test_a_put_outlives_clears_of_some_of_its_samples(cache, queue, clears_first):
    def beside_a_clear(store, rows):
        if not clears_first:
            store(rows)
        if len(writes) < 3:
            queue.clear_samples(meta.select_samples([len(writes)]))
        if clears_first:
            store(rows)
        writes.append(len(rows))

    meta, writes = queue.put(torch.cat([row(x=n) for n in range(12)]), partition_id="p"), []
    with writing_by(beside_a_clear, once=False):
        queue.put(torch.cat([row(x=n + 100) for n in range(12)]), meta)
    left = meta.select_samples([*range(3, 12)])
    assert queue.get_data(left)["x"].tolist() == [*range(103, 112)]
    assert ({*samples_in(cache)}, writes) == ({*keys_of(left, "x")}, [12] + [1] * 12)


def test_a_put_that_meets_a_clear_needs_no_removal_to_succeed_and_leaves_nothing(cache, queue):
    def after_a_clear(store, rows):
        queue.clear_samples(meta.select_samples([0]))
        store(rows)
        outage.start()

    meta = queue.put(torch.cat([row(x=1), row(x=2)]), partition_id="p")
    outage = mock.patch.object(_samples.Namespace, "remove", side_effect=leasehold.Unavailable)
    try:
        with writing_by(after_a_clear):
            queue.put(torch.cat([row(y=3), row(y=4)]), meta)
    finally:
        outage.stop()
    samples, left = queue.storage_manager._samples, meta.select_samples([1])
    leftovers = asyncio.run(samples._ledger.call("leftovers"))
    asyncio.run(samples._remove(samples._job.at(None), leftovers))
    assert {*samples_in(cache)} == {*keys_of(left, "x"), *keys_of(left, "y")}


def test_each_clear_removes_what_a_dead_writer_had_stored_by_sample(cache, queue):
    meta = queue.put(torch.cat([row(x=n) for n in range(3)]), partition_id="p")
    manager = queue.storage_manager
    begin = manager._ledger.call("begin", _ledger_link.samples_of(meta), ["y"], True)
    prefix, put, _ = asyncio.run(begin)
    for index in meta.global_indexes:
        manager._job.at(prefix).place_now(f"{put}/{index}", [b"a"], 0)
    for at in range(3):
        queue.clear_samples(meta.select_samples([at]))
        assert len(samples_in(cache)) == 2 * (2 - at)


def test_a_clear_by_key_asks_the_controller_once_and_skips_unknown_keys(cache, queue):
    tq.kv_batch_put(KEYS, "p", torch.cat([row(x=n) for n in range(3)]))
    with mock.patch.object(type(queue), "async_kv_retrieve_meta", side_effect=AssertionError):
        tq.kv_clear(["a", "unknown", "a"], "p")
        tq.kv_clear("b", "unknown")
        asyncio.run(tq.async_kv_clear(keys="c", partition_id="p"))
        with pytest.raises(TypeError):
            tq.kv_clear(["b", 1], "p")
    assert ([*tq.kv_list("p")["p"]], len(samples_in(cache))) == (["b"], 1)


def test_a_sample_that_is_twice_in_a_put_keeps_only_its_last_row(cache, queue):
    twice = queue.put(row(x=1), partition_id="p").select_samples([0, 0])
    queue.put(torch.cat([row(x=2), row(x=3)]), twice)
    assert (queue.get_data(twice)["x"].tolist(), len(samples_in(cache))) == ([3, 3], 1)


def test_a_put_keeps_its_turn_to_wait_for_room_however_often_it_asks(queue):
    samples = _ledger_link.samples_of(queue.put(row(x=1), partition_id="p"))
    call = queue.storage_manager._ledger.call
    first, second = (asyncio.run(call("begin", samples, ["x"]))[1] for _ in range(2))
    turns = [asyncio.run(call("take_turn", put, 600)) for put in (first, second, first, second)]
    assert turns == [True, False, True, False]


class Unreadable:
    def __reduce__(self):
        return int, ("no number",)


@pytest.mark.parametrize("bad", [threading.Lock(), Unreadable(), "gone"])
def test_calls_that_share_a_message_fail_and_are_cancelled_alone(queue, bad):
    tq.kv_batch_put(KEYS, "p", torch.cat([row(x=1)] * 3))
    a, b, c = _ledger_link.samples_of(queue.kv_retrieve_meta(KEYS, "p"))
    link = queue.storage_manager._ledger

    async def together():
        changes = [(a, 1), ((*b[:2], "@old") if bad == "gone" else b, bad), (c, 3), (a, 4)]
        tags = (link.call("tag", [sample], [({"n": n}, False)]) for sample, n in changes)
        calls = [*map(asyncio.create_task, tags)]
        await asyncio.sleep(0)
        assert [len(message.calls) for message in link._unsent.values()] == [4]
        calls[3].cancel()
        return await asyncio.gather(*calls, return_exceptions=True)

    first, failed, third, cancelled = asyncio.run(together())
    assert (first, third, type(cancelled)) == (None, None, asyncio.CancelledError)
    assert isinstance(failed, Exception) and not link._unsent
    assert tq.kv_list("p")["p"] == {"a": {"n": 1}, "b": {}, "c": {"n": 3}}


def test_a_call_that_is_stored_and_read_in_several_steps_is_whole(cache, queue, monkeypatch):
    monkeypatch.setattr(leasehold._rows, "_ROWS_AT_ONCE", 7)
    monkeypatch.setattr(_samples, "_KEYS_AT_ONCE", 7)
    monkeypatch.setattr(leasehold._columns, "_MOST_ASIDE", 25)
    data = TensorDict({f"f{i}": torch.arange(10) + 10 * i for i in range(5)}, [10])
    assert (queue.get_data(queue.put(data, partition_id="p")) == data).all()
    assert len(samples_in(cache)) == 50


def test_rows_that_could_not_be_removed_go_with_a_later_clear(cache, queue):
    def allow(seconds):
        def change(_):
            leasehold._ledger._REMOVAL_SECONDS = seconds

        controller = ray.get_actor("TransferQueueController", namespace="transfer_queue")
        ray.get(controller.__ray_call__.remote(change))

    meta = queue.put(row(x=1), partition_id="p")
    allow(0)
    with mock.patch.object(_samples.Namespace, "remove", side_effect=leasehold.Unavailable):
        queue.put(row(x=2), meta)
        queue.clear_samples(meta)
    allow(30)
    assert len(samples_in(cache)) == 2


def test_a_sample_is_whole_however_many_fields_its_job_has(queue):
    fields = [f"f{i}" for i in range(130)]
    for field in fields:
        tq.kv_batch_put(["k"], "p", row(**{field: 1}))
    assert numbers(tq.kv_batch_get("k", "p")) == dict.fromkeys(fields, 1)


def test_puts_that_wait_for_room_do_not_hold_up_the_clears_that_make_it(cache):
    async def relay(number):
        await tq.async_kv_put(f"{number}", "full", {"x": torch.zeros(2 << 20, dtype=torch.uint8)})
        await asyncio.sleep(0.5)
        await tq.async_kv_clear(f"{number}", "full")

    async def main():
        await asyncio.wait_for(asyncio.gather(*map(relay, range(100))), 45)

    asyncio.run(main())
    assert samples_in(cache) == []


since_0_1_12 = pytest.mark.skipif(not hasattr(tq, "kv_exists"), reason="needs TransferQueue 0.1.12")


@since_0_1_12
def test_a_read_may_be_parsed_and_a_field_cleared(cache):
    rows = torch.arange(12).reshape(3, 4)
    tq.kv_batch_put(KEYS, "fields", TensorDict({"stays": rows, "goes": rows}, 3))

    def cut(fields, lengths):
        return {
            f: [row[:n] for row, n in zip(own, lengths, strict=True)] for f, own in fields.items()
        }

    goes = keys_of(tq.get_client().kv_retrieve_meta(KEYS, "fields"), "goes")
    tq.kv_clear(KEYS, "fields", fields="goes")
    assert not any(cache.contains_many(goes))
    got = tq.kv_batch_get(KEYS, "fields", data_parser=cut, parser_args=[1, 2, 0])
    assert [*got.keys()] == ["stays"]
    assert [row.tolist() for row in got["stays"].unbind()] == [[0], [4, 5], []]
    tq.kv_clear(KEYS, "fields")


@since_0_1_12
def test_the_built_in_backend_loads_a_dump(cache, built_in, tmp_path):
    rows = torch.arange(12).reshape(3, 4)
    tq.kv_batch_put(KEYS, "dumped", TensorDict({"x": rows, "text": NonTensorStack(*KEYS)}, 3))
    tq.dump_data_by_key(tmp_path / "dump", KEYS[1:], "dumped")
    tq.kv_clear(KEYS, "dumped")
    with mock.patch.object(tq.interface, "_TQ_CLIENT", built_in):
        tq.load_data_by_key(tmp_path / "dump")
        got = tq.kv_batch_get(KEYS[1:], "dumped")
        tq.kv_clear(KEYS[1:], "dumped")
    assert torch.equal(torch.stack(got["x"].unbind()), rows[1:]) and [*got["text"]] == KEYS[1:]
