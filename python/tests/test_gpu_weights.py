"""These run on a GPU if there is one. Otherwise CPU tensors stand on a fake driver's device."""

import asyncio
import ctypes
import subprocess
import weakref
from pathlib import Path

import numpy as np
import pytest
import torch

import leasehold
from leasehold import _gpus, aio, weights
from leasehold.weights import Shard
from test_sharded_weights import publish_all
from test_weight_streams import assert_same, in_bfloat16, odd_tensors, small_pieces  # noqa: F401
from waiting import total

GPU = "cuda" if torch.cuda.is_available() else "cpu"
FAKE_STREAM = 7


@pytest.fixture(scope="session")
def fake_driver(tmp_path_factory):
    src, library = Path(__file__).parents[2] / "src", tmp_path_factory.mktemp("cuda") / "fake.so"
    flags = ["-std=c++20", "-shared", "-fPIC", "-Wl,-soname,libcuda.so.1", f"-I{src}"]
    subprocess.run(
        ["c++", *flags, src / "weights/device/fake/driver.cc", "-o", library], check=True
    )
    return ctypes.CDLL(str(library))


@pytest.fixture(autouse=True)
def copy_later(request, monkeypatch):
    """Makes a side stream current, and gives a way to queue a copy on it that has yet to happen."""
    if GPU == "cuda":
        with torch.cuda.stream(torch.cuda.Stream()):
            yield lambda to, source: (torch.cuda._sleep(200_000_000), to.copy_(source))
        return
    kernel = request.getfixturevalue("fake_driver").fake_kernel
    kernel.argtypes = [ctypes.c_uint64] * 4
    monkeypatch.setattr(_gpus, "of", lambda each: each.device if torch.is_tensor(each) else None)
    monkeypatch.setattr(_gpus, "_current_stream", lambda _: (0, FAKE_STREAM))
    yield lambda to, source: kernel(to.data_ptr(), source.data_ptr(), to.nbytes, FAKE_STREAM)


@pytest.mark.usefixtures("small_pieces")
@pytest.mark.parametrize("form", [dict, iter])
@pytest.mark.parametrize("dtype", [None, torch.bfloat16])
def test_every_layout_goes_both_ways(any_client, form, dtype):
    state = odd_tensors(GPU)
    expected = in_bfloat16(state) if dtype else state
    pairs = [*state.items()]
    pairs.insert(3, ("host", np.arange(50)))
    weights.publish(any_client, "policy", form(pairs), dtype=dtype)
    streamed = dict(weights.stream(any_client, "policy", device=torch.device(GPU)))
    assert streamed.pop("host").tolist() == [*range(50)]
    assert_same(streamed, expected)
    assert {each.device.type for each in streamed.values()} == {GPU}
    into = {name: torch.zeros_like(each) for name, each in state.items()}
    weights.fetch(any_client, "policy", into=into | {"host": np.zeros(50)})
    assert_same(into, {name: each.to(into[name].dtype) for name, each in expected.items()})


def test_shards_are_cut_and_joined_on_the_gpu(client):
    whole = torch.randn(4, 6, 8).to(GPU)
    publish_all(
        client, [[Shard(whole[..., at : at + 4], whole.shape, (0, 0, at))] for at in (0, 4)]
    )
    for width in (2, 6):
        part = torch.zeros(2, 3, width, device=GPU)
        weights.fetch(client, "policy", into=[Shard(part, whole.shape, (1, 2, 1))])
        assert torch.equal(part, whole[1:3, 2:5, 1 : 1 + width])


@pytest.mark.parametrize("is_awaited", [False, True])
def test_transfers_come_after_the_kernels_that_the_caller_has_queued(
    client, copy_later, is_awaited
):
    def call(function, *arguments, **options):
        if is_awaited:
            return asyncio.run(aio.call(function, client, "policy", *arguments, **options))
        return function(client, "policy", *arguments, **options)

    trainer, updated, sampler, seen = (torch.full([1000], n, device=GPU) for n in range(4))
    copy_later(trainer, updated)
    call(weights.publish, [trainer])
    copy_later(seen, sampler)
    call(weights.fetch, into=[sampler])
    assert (sampler == 1).all() and (seen == 2).all()


def test_a_sampler_on_a_gpu_reads_only_what_an_iterator_has_changed(node):
    client = leasehold.Client(node.addresses, transport="tcp")
    state = {"dense": torch.randn(3 << 20).to(GPU), "turned": torch.randn(512, 512).to(GPU).t()}
    state["tied"] = state["dense"]
    into, version = {name: torch.zeros_like(each) for name, each in state.items()}, 0
    for step in range(3):
        state["dense"][step::5000] = state["turned"][step] = step
        weights.publish(client, "policy", iter(state.items()), deltas=4)
        before = total(client, "fetched_bytes")
        version = weights.fetch(client, "policy", into=into, newer_than=version).version
        assert step == 0 or total(client, "fetched_bytes") - before < 1 << 19
        assert_same(into, state)
    assert_same(dict(weights.stream(client, "policy", device=torch.device(GPU))), state)


only_on_the_fake = pytest.mark.skipif(GPU == "cuda", reason="it steers the fake driver")


@only_on_the_fake
def test_a_threads_own_stream_keeps_its_order_on_other_threads(client, fake_driver, monkeypatch):
    per_thread = 2
    monkeypatch.setattr(_gpus, "_current_stream", lambda _: (0, per_thread))
    weights.publish(client, "policy", [torch.ones(5 << 20)])
    sampler, seen = torch.full([5 << 20], 2.0), torch.zeros(5 << 20)
    fake_driver.fake_kernel(seen.data_ptr(), sampler.data_ptr(), seen.nbytes, per_thread)
    asyncio.run(aio.call(weights.fetch, client, "policy", into=[sampler]))
    assert (sampler == 1).all() and (seen == 2).all()


@only_on_the_fake
def test_transfers_go_on_while_another_thread_captures_a_graph(client, fake_driver, request):
    fake_driver.fake_capture(True)
    request.addfinalizer(lambda: fake_driver.fake_capture(False))
    weights.publish(client, "policy", [torch.ones(9)])
    assert weights.fetch(client, "policy", into=[torch.zeros(9)]).state[0].all()


def test_a_tensor_that_moves_during_a_copy_keeps_its_memory_and_fails_the_fetch(
    client, monkeypatch
):
    weights.publish(client, "policy", [torch.ones(9, device=GPU)])
    sampler, current_stream = torch.zeros(9, device=GPU), _gpus._current_stream
    memory, was_held = weakref.ref(sampler.untyped_storage()), []

    def offload(gpu):
        sampler.data = torch.zeros(9, device=GPU)
        was_held.append(memory() is not None)
        return current_stream(gpu)

    monkeypatch.setattr(_gpus, "_current_stream", offload)
    with pytest.raises(leasehold.Unavailable, match="moved"):
        weights.fetch(client, "policy", into=[sampler])
    assert was_held == [True]
