import dataclasses
import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import torch

import leasehold
from leasehold import (
    InvalidArgument,
    _tree,
    _weight_reader,
    _weight_stream,
    _weight_writer,
    local,
    weights,
)
from leasehold.weights import Shard
from test_sharded_weights import MATRIX, publish_all, rows
from test_weights import sets_in
from waiting import total, until

MIB = 1 << 20


@pytest.fixture
def small_pieces(monkeypatch):
    monkeypatch.setattr(weights, "_SHARD_BYTES", 100)
    monkeypatch.setattr(_weight_stream, "AHEAD_BYTES", 200)
    for module in (_weight_reader, _weight_writer):
        monkeypatch.setattr(module, "PIECE_BYTES", 70)
        monkeypatch.setattr(module, "BATCH_BYTES", 300)


def odd_tensors(device="cpu"):
    base = torch.randn(3, 5, 40).to(device)
    return {
        "dense": base,
        "tied": base.detach(),
        "turned": base.permute(2, 0, 1),
        "columns": base[..., 3:9],
        "scalar": base[0, 0, 0],
        "empty": base[:0],
        "counts": (base * 100).long(),
        "mask": base > 0,
        "half": base.half(),
    }


def assert_same(got, expected):
    assert [*got] == [*expected]
    torch.testing.assert_close(got, expected, rtol=0, atol=0, check_device=False)


def in_bfloat16(state):
    return {k: v.bfloat16() if v.is_floating_point() else v for k, v in state.items()}


@pytest.mark.parametrize("form", [dict, iter])
@pytest.mark.parametrize("dtype", [None, torch.bfloat16])
def test_a_stream_and_a_fetch_give_what_was_published(any_client, small_pieces, form, dtype):
    state = odd_tensors()
    version = weights.publish(
        any_client, "policy", form(state.items()), dtype=dtype, step=4, metadata="note"
    )
    stream, fetched = (
        weights.stream(any_client, "policy"),
        weights.fetch(any_client, "policy").state,
    )
    assert (stream.version, stream.step, stream.metadata) == (version, 4, "note")
    for got in (dict(stream), fetched):
        assert_same(got, in_bfloat16(state) if dtype else state)
    assert fetched["dense"].data_ptr() == fetched["tied"].data_ptr()
    assert weights.stream(any_client, "policy", newer_than=version) is None


def test_any_value_may_be_an_item_and_items_may_be_left_out(client, small_pieces):
    state = {"n": 3, 7: [MATRIX.T, b"raw", np.float32(2)], "skip": MATRIX, "text": np.array(["ab"])}
    for form in (dict, list, iter):
        weights.publish(client, "policy", form(state.items()))
        got = dict(weights.stream(client, "policy", only=lambda name: name != "skip"))
        np.testing.assert_equal(got | {"skip": MATRIX}, state)
        assert len(got) == 3
    weights.publish(client, "policy", MATRIX, dtype=np.float16)
    assert weights.fetch(client, "policy").state.dtype == np.float16
    with pytest.raises(InvalidArgument, match="neither a dict nor pairs"):
        weights.stream(client, "policy")


def test_a_buffer_that_is_filled_again_is_not_taken_for_a_tie(client, small_pieces):
    def refilled(size):
        buffer = np.zeros(size)
        for number in range(4):
            buffer[-1] = number // 2
            yield number, torch.from_numpy(buffer)

    for size in (2, 1000):
        weights.publish(client, "policy", refilled(size))
        assert [each[-1] for _, each in weights.stream(client, "policy")] == [0, 0, 1, 1]


def test_an_iterator_that_fails_leaves_the_last_set_alone(client, small_pieces):
    def failing():
        yield "w", MATRIX
        raise KeyError("late")

    version, pair = weights.publish(client, "policy", {"w": -MATRIX}), ("w", MATRIX)
    for state, dtype, error, text in [
        (failing(), None, KeyError, "late"),
        (iter([pair, pair]), None, InvalidArgument, "twice"),
        (iter([pair, MATRIX]), None, TypeError, "name, value"),
        (iter([pair, ("odd", object())]), None, TypeError, "odd"),
        (iter([]), None, InvalidArgument, "gave nothing"),
        (iter([pair]), torch.bfloat16, TypeError, "cannot have dtype"),
        (iter([pair]), torch.int8, TypeError, "floating-point"),
    ]:
        with pytest.raises(error, match=text):
            weights.publish(client, "policy", state, dtype=dtype)
        assert weights.fetch(client, "policy").version == version
        assert len(sets_in(client)) == 1


def test_ranks_stream_their_shards_and_must_agree_on_what_they_share(client, small_pieces):
    def pairs(rank, shared=MATRIX):
        yield "rows", rows(MATRIX, rank, 2)
        yield "columns", Shard(MATRIX[:, 4 * rank : 4 * rank + 4], MATRIX.shape, (0, 4 * rank))
        yield "shared", shared
        yield rank, MATRIX + rank

    versions = publish_all(client, [pairs(0), pairs(1)])
    for states, text in [
        ([pairs(0), pairs(1, -MATRIX)], "differs between ranks"),
        ([pairs(0), pairs(0)], "cover"),
        ([pairs(0), dict(pairs(1))], "all must"),
    ]:
        for error in publish_all(client, states):
            assert isinstance(error, InvalidArgument) and text in str(error)
    stream = weights.stream(client, "policy")
    assert versions == [stream.version] * 2
    expected = dict.fromkeys(["rows", "columns", "shared", 0], MATRIX) | {1: MATRIX + 1}
    np.testing.assert_equal(dict(stream), expected)


def layers(step, count=8, size=1000):
    return ((number, np.full(size, step, np.uint8)) for number in range(count))


def test_a_stream_keeps_its_version_until_it_is_closed(client, small_pieces):
    weights.publish(client, "policy", layers(1))
    with weights.stream(client, "policy") as stream:
        for step in range(2, 6):
            assert (next(stream)[1] == 1).all()
            weights.publish(client, "policy", layers(step))
    with pytest.raises(InvalidArgument, match="closed"):
        next(stream)
    until(lambda: total(client, "payload_bytes") < 12_000)


def test_a_stream_outlives_a_node_but_never_goes_on_in_another_version(monkeypatch):
    monkeypatch.setattr(weights, "_SHARD_BYTES", 1000)
    monkeypatch.setattr(_weight_stream, "AHEAD_BYTES", 1000)
    with local.cluster(3, "16MiB") as cluster:
        client = leasehold.Client(cluster.addresses)
        streams = {}
        for name in ("kept", "replaced"):
            weights.publish(client, name, layers(1, 4, 100_000))
            streams[name] = weights.stream(client, name)
        weights.publish(client, "lone", layers(1, 4, 100_000))
        with monkeypatch.context() as patch:  # As if its other copies had gone first.
            patch.setattr(_weight_stream.Snapshot, "hold_every_copy", lambda _: None)
            lone = weights.stream(client, "lone")
        for name in ("replaced", "lone"):
            weights.publish(client, name, layers(2, 4, 100_000))
        busiest = max(client.stats(), key=lambda node: node["leased_bytes"])["address"]
        os.kill(cluster.pids[cluster.addresses.split(",").index(busiest)], signal.SIGKILL)
        for stream in streams.values():
            assert [set(each) for _, each in stream] == [{1}] * 4
        with pytest.raises(leasehold.Unavailable, match="stream it again"):
            for _, each in lone:
                assert set(each) == {1}


def extra_mib(work):
    def kib(field):
        return int(re.search(rf"{field}:\s*(\d+)", Path("/proc/self/status").read_text())[1])

    Path("/proc/self/clear_refs").write_text("5")  # Resets the peak.
    before = kib("VmRSS")
    work()
    return (kib("VmHWM") - before) >> 10


def test_memory_is_bounded_however_large_the_set_and_its_tensors():
    with local.node("1GiB") as node, leasehold.Client(node.addresses, transport="tcp") as client:
        large = torch.ones(1).expand(8 << 10, 20 << 10)  # 320 MiB in bfloat16.
        into = {"w": torch.full(large.shape, 2, dtype=torch.uint8)}
        for work in [
            lambda: weights.publish(client, "policy", layers(1, 96, 4 * MIB)),
            lambda: [each[0] for _, each in weights.stream(client, "policy")],
            lambda: weights.publish(client, "policy", {"w": large}, dtype=torch.bfloat16),
            lambda: weights.fetch(client, "policy", into=into),
        ]:
            assert extra_mib(work) < 256
        assert into["w"].max() == 1


def test_a_publish_goes_round_a_full_node_and_a_stream_needs_no_room_on_its_host(monkeypatch):
    with local.cluster(6, "16MiB") as cluster, leasehold.Client(cluster.addresses) as client:
        with pytest.raises(leasehold.Full):
            for number in range(17):
                client.put(f"{{hog}}/{number}", bytes(MIB - 8192), keep=True)
        monkeypatch.setattr(weights, "_SHARD_BYTES", MIB // 4)
        for wait in (0, 600):
            weights.publish(client, "policy", layers(3, 18, MIB), wait=wait)
            assert [(each == 3).all() for _, each in weights.stream(client, "policy")] == [
                True
            ] * 18
            weights.remove(client, "policy")
            until(lambda: total(client, "leased_bytes") == 0)


@pytest.mark.parametrize("give", [dict, iter])
@pytest.mark.parametrize("names", [("scale", "_extra_state"), ("_extra_state", "scale")])
def test_a_tensor_that_is_also_extra_state_is_stored_in_both_dtypes(client, give, names):
    scale = torch.arange(4.0)
    weights.publish(client, "policy", give([(name, scale) for name in names]), dtype=torch.half)
    wanted = {"scale": scale.half(), "_extra_state": scale}
    torch.testing.assert_close(weights.fetch(client, "policy").state, wanted, rtol=0, atol=0)


def test_changing_a_streamed_tensor_leaves_the_one_tied_to_it(client):
    weights.publish(client, "policy", dict.fromkeys("abc", torch.ones(1)))
    assert [each.mul_(2).item() for _, each in weights.stream(client, "policy")] == [2, 2, 2]


def test_an_iterators_value_may_have_the_same_offsets_twice(client):
    shared = {"offsets": torch.arange(3)}
    state = {"both": [shared, shared], "next": torch.ones(3)}
    weights.publish(client, "policy", iter(state.items()))
    torch.testing.assert_close(weights.fetch(client, "policy").state, state, rtol=0, atol=0)


def test_threads_that_share_a_stream_get_each_item_once(client, monkeypatch):
    monkeypatch.setattr("leasehold._weight_stream.AHEAD_BYTES", 0)
    state = {number: np.full(1 << 14, number) for number in range(64)}
    weights.publish(client, "policy", state)
    stream = weights.stream(client, "policy")
    with ThreadPoolExecutor(4) as pool:
        shares = pool.map(list, [stream] * 4)
    assert sorted(name for share in shares for name, _ in share) == [*state]


def test_a_buffer_that_is_filled_unseen_ties_nothing(client):
    def pairs(buffer):
        for name, size in ("a", 4), ("wide", 8), ("b", 4):
            buffer.data.fill_(size)
            yield name, buffer[:size]

    weights.publish(client, "policy", pairs(torch.empty(8)))
    state = weights.fetch(client, "policy").state
    assert state["a"].data_ptr() != state["b"].data_ptr()


@dataclasses.dataclass
class Stage:
    second: np.ndarray


@pytest.mark.parametrize("order", [1, -1])
def test_one_ranks_dict_takes_no_field_of_anothers_dataclass(order):
    states = [{"first": np.ones(1)}, Stage(np.ones(1))][::order]
    with pytest.raises(leasehold.InvalidArgument, match="other items in a dict"):
        _tree.merge([_tree.split(state)[0] for state in states])
