import concurrent.futures
import contextlib
import mmap
import weakref

import numpy as np
import pytest
import torch

import leasehold
from leasehold import _buffers, tensors
from waiting import until_total

GRID = np.arange(24.0).reshape(2, 3, 4)
ARRAYS = [
    GRID,
    GRID.T,
    GRID[::-1, :, ::2],
    GRID[0, :, 0],
    np.broadcast_to(np.int8(3), (2, 5)),
    np.array(1.5, np.float16),
    np.zeros((0, 3), np.int64),
    np.arange(3, dtype=">u4"),
    np.array([True, False]),
    np.array(["a", "bcd"]),
    np.array(["2020-01-01"], "datetime64[D]"),
    np.ones(2, np.dtype([("id", "i1"), ("xy", "f8", (2,))], align=True)),
    np.float64(2.5),
]
TENSORS = [
    torch.randn(3, 5).bfloat16(),
    torch.randn(3, 5).bfloat16().T,
    torch.arange(12).reshape(3, 4)[:1, 1],
    torch.arange(12)[3:7],
    torch.ones(1).expand(2, 3),
    torch.tensor(7, dtype=torch.int16),
    torch.empty(0, 2),
    torch.tensor([True, False]),
    torch.randn(4, dtype=torch.complex64).conj(),
    torch.randn(4).to(torch.float8_e4m3fn),
    torch.nn.Parameter(torch.randn(2)),
]


def test_arrays_keep_their_type_shape_and_dtype(any_client):
    tensors.put_many(any_client, {str(i): array for i, array in enumerate(ARRAYS)})
    found = tensors.get_many(any_client, map(str, range(len(ARRAYS))))
    for array, copy in zip(ARRAYS, found, strict=True):
        assert (type(copy), copy.dtype, copy.shape) == (type(array), array.dtype, array.shape)
        assert np.array_equal(copy, array)
    assert found[0].flags.writeable
    assert found[0].flags.aligned


def test_tensors_keep_their_shape_and_dtype(client):
    for tensor in TENSORS:
        tensors.put(client, "key", tensor)
        torch.testing.assert_close(tensors.get(client, "key"), tensor.detach(), rtol=0, atol=0)


def test_model_and_optimizer_states_load_again(client):
    def make():
        model = torch.nn.Sequential(torch.nn.Linear(3, 5), torch.nn.BatchNorm1d(5))
        return model, torch.optim.Adam(model.parameters())

    (model, optimizer), (new_model, new_optimizer) = make(), make()
    model(torch.randn(4, 3)).square().sum().backward()
    optimizer.step()
    tensors.put(client, "key", [model.state_dict(), optimizer.state_dict()])
    model_state, optimizer_state = tensors.get(client, "key")
    new_model.load_state_dict(model_state)
    new_optimizer.load_state_dict(optimizer_state)
    torch.testing.assert_close(new_model.state_dict(), model.state_dict(), rtol=0, atol=0)
    assert optimizer_state["param_groups"] == optimizer.state_dict()["param_groups"]
    torch.testing.assert_close(optimizer_state["state"], optimizer.state_dict()["state"])


def test_plain_values_beside_arrays_come_back_unchanged(client):
    value = {"text": "é", 3: (None, True, float("inf")), "raw": b"\0\xff", "array": [{}, b""]}
    tensors.put(client, "key", value)
    assert tensors.get(client, "key") == value
    assert tensors.get(client, "other") is None


def test_a_contiguous_array_is_neither_copied_to_put_nor_to_view(client):
    tensor = torch.randn(1024, 64).bfloat16()
    assert tensors.encode(tensor)[1].ctypes.data == tensor.data_ptr()
    assert np.shares_memory(tensors.encode(GRID)[1], GRID)
    tensors.put(client, "key", GRID)
    with client.lease("key").view() as view:
        array = tensors.decode(view)
        assert np.shares_memory(array, np.frombuffer(view, np.uint8))
        assert np.array_equal(array, GRID)


def test_the_arrays_of_a_nest_are_not_joined_to_put(any_client):
    sizes = [5, 0, 64, 300_001, 0, 4096, 5_000_000, 1]
    nest = [np.random.default_rng(size).integers(256, size=size, dtype=np.uint8) for size in sizes]
    _, *parts = tensors.encode_parts(nest)
    assert all(any(np.shares_memory(part, each) for part in parts) for each in nest if len(each))
    for value in (nest, nest[:4]):
        tensors.put(any_client, "key", value)
        assert any_client.get("key") == b"".join(map(bytes, tensors.encode(value)))


def test_none_is_refused_since_it_would_look_like_a_miss(client):
    with pytest.raises(TypeError, match="miss"):
        tensors.put(client, "key", None)


def test_a_foreign_or_cut_object_raises_and_costs_no_other_value(client):
    header, data = tensors.encode(GRID)
    whole = header + data.tobytes()
    for damaged in [b"", b"plain bytes", whole[:20], whole[:-1], whole.replace(b"<f8", b"|O8")]:
        client.put("bad", damaged)
        tensors.put(client, "good", GRID, reads=1)
        with pytest.raises(leasehold.InvalidArgument) as raised:
            tensors.get_many(client, ["bad", "good"])
        assert np.array_equal(raised.value.results[1], GRID)


def test_a_read_into_a_tensor_leaves_it_resizable_and_tells_autograd(client):
    client.put("key", np.array([2, 3], np.float32))
    weight = torch.nn.Parameter(torch.ones(2))
    loss = weight.square().sum()
    assert client.get_into("key", weight) == 8
    assert weight.tolist() == [2, 3]
    with pytest.raises(RuntimeError, match="modified by an inplace operation"):
        loss.backward()
    assert weight.untyped_storage().resize_(0).nbytes() == 0
    with pytest.raises(TypeError, match="freed"):
        client.get_into("key", weight)
    with pytest.raises(leasehold.InvalidArgument, match="contiguous"):
        client.get_into("key", torch.ones(4)[::2])


@pytest.mark.parametrize("shared", [False, True])
@pytest.mark.parametrize("call", ["get_into", "put", "tensors.put"])
def test_a_tensor_cannot_be_resized_while_a_call_uses_it(client, call, shared):
    tensor = torch.ones(30 << 20, dtype=torch.uint8)
    if shared:
        tensor.share_memory_()
    storage, parts = tensor.untyped_storage(), tensors.encode_parts(tensor[1:])
    calls = {
        "get_into": lambda: client.get_into("key", tensor, wait=50),
        "put": lambda: client.put("key", (b"", memoryview(parts[1][1:])), wait=50),
        "tensors.put": lambda: tensors.put(client, "key", [tensor[:9], tensor[9:]], wait=50),
    }
    client.put("filler", bytes(40 << 20), keep=True)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        running = pool.submit(calls[call])
        until_total(client, "key_waiters" if call == "get_into" else "room_waiters", 1)
        tensors.put(client, "overlapping", tensor[:9])
        try:
            with pytest.raises(RuntimeError, match="not resizable"):
                storage.resize_(0 if shared else storage.nbytes() + 1)
            assert storage.is_shared() == shared
        finally:
            client.remove("filler")
            client.put("key", b"\2")
        running.result()
    assert tensor[:2].tolist() == [2 if call == "get_into" else 1, 1]
    storage.resize_(0)
    with pytest.raises(leasehold.InvalidArgument, match="resized"):
        client.put("key", parts)


def test_a_put_outlasts_its_tensors_move_to_shared_memory(client):
    tensor = torch.ones(40 << 20, dtype=torch.uint8)
    client.put("filler", bytes(40 << 20), keep=True)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        running = pool.submit(tensors.put, client, "key", tensor, wait=50)
        until_total(client, "room_waiters", 1)
        can_move = hasattr(torch.UntypedStorage, "_swap_data_ptr_")
        try:
            with contextlib.nullcontext() if can_move else pytest.raises(RuntimeError):
                tensor.share_memory_()
        finally:
            client.remove("filler")
        running.result()
    assert torch.equal(tensors.get(client, "key"), tensor)
    assert tensor.share_memory_().is_shared()
    assert tensor.all()


@pytest.mark.parametrize("call", ["get_many_into", "allocate"])
def test_a_tensor_cannot_move_to_shared_memory_while_a_call_fills_it(client, call):
    tensor = torch.zeros(1000, dtype=torch.uint8)
    buffers, keys = {1000: tensor, 1: bytearray(1)}, ["key", "last"]
    calls = {
        "get_many_into": lambda: client.get_many_into(keys, [*buffers.values()], wait=50),
        "allocate": lambda: client.get_many(keys, allocate=buffers.get, wait=50),
    }
    client.put("key", b"\7" * 1000)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        running = pool.submit(calls[call])
        until_total(client, "key_waiters", 1)
        try:
            with pytest.raises(RuntimeError, match="shared memory"):
                tensor.share_memory_()
        finally:
            client.put("last", b"x")
        running.result()
    assert (tensor.share_memory_() == 7).all()


def test_a_put_leaves_its_tensor_the_owner_of_its_memory(client):
    """Other threads read a storage without the GIL, and would see it change places."""
    tensor = torch.ones(30 << 20, dtype=torch.uint8)
    client.put("filler", bytes(40 << 20), keep=True)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        running = pool.submit(tensors.put, client, "key", tensor, wait=50)
        until_total(client, "room_waiters", 1)
        try:
            clone = tensor._lazy_clone()  # It raises for a storage that only points at its bytes.
        finally:
            client.remove("filler")
        running.result()
    assert torch.equal(tensors.get(client, "key"), clone)


SHARERS = {
    "numpy": (torch.Tensor.numpy, False),
    "asarray of a part": (lambda tensor: np.asarray(tensor[2:]), False),
    "view": (lambda tensor: tensor[2:], True),
    "numpy of a copy": (lambda tensor: tensor.clone().numpy(), True),
}


@pytest.mark.parametrize("name", SHARERS)
def test_a_call_leaves_a_storage_fixed_only_if_numpy_fixed_it_meanwhile(client, name):
    tensor, (share, resizable) = torch.ones(4), SHARERS[name]
    with concurrent.futures.ThreadPoolExecutor() as pool:
        running = pool.submit(client.get_into, "key", tensor, wait=50)
        until_total(client, "key_waiters", 1)
        shared = share(tensor)
        client.put("key", b"x")
    assert running.result() == shared[-1] == 1
    assert tensor.untyped_storage().resizable() == resizable


@pytest.mark.parametrize("library", [np, torch])
def test_a_small_array_does_not_keep_the_large_ones_beside_it(library):
    value = {"pixels": library.ones(1 << 20), "log_probs": library.ones(4096), "r": library.ones(1)}
    buffer = np.frombuffer(b"".join(tensors.encode_parts(value)), np.uint8).copy()
    assert np.shares_memory(tensors.decode(memoryview(buffer))["r"], buffer)
    decoded, whole = tensors.decode(buffer), weakref.ref(buffer)
    assert np.shares_memory(decoded.pop("pixels"), buffer)
    del buffer
    assert whole() is None
    assert decoded["log_probs"].sum() + decoded["r"] == 4097


def test_items_memory_is_used_again_though_the_mmap_module_names_no_advice(monkeypatch):
    monkeypatch.delattr(mmap, "MADV_FREE", raising=False)
    monkeypatch.delattr(mmap, "MADV_HUGEPAGE", raising=False)
    monkeypatch.setattr(_buffers, "_spare", {})
    _buffers.allocate(1 << 20)
    assert len(_buffers._spare[1 << 20]) == 1
