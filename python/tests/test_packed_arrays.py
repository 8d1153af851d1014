"""`pack=`: arrays take fewer bytes, and come back exactly."""

import asyncio
import contextlib
import json
import pickle
import struct
import tracemalloc

import numpy as np
import pytest
import torch
from hypothesis import given
from hypothesis import strategies as st

import leasehold
import values
from leasehold import aio, tensors
from values import form_of

PACKS = ["ints", "lz4", "none"]
NUMPY_DTYPES = [np.dtype(order + code) for code in "?bBhHiIlLqQ" for order in "<>"]
TORCH_DTYPES = [d for d in values.DTYPES if "int" in str(d) or d == torch.bool]


def stored(value, **options):
    return b"".join(tensors.encode_parts(value, **options))


def rollout(prompt=300, answer=500, prompt_room=0, answer_room=0):
    """verl's fields and labels, with Qwen's vocabulary, whose padding is among its last ids."""
    generator, pad = torch.Generator().manual_seed(1), torch.nn.functional.pad
    ids = torch.randint(151_643, (prompt + answer,), generator=generator)
    left, right = max(prompt_room - prompt, 0), max(answer_room - answer, 0)
    mask = pad(torch.ones_like(ids), (left, right))
    padded = pad(ids, (left, right), value=151_643)
    return {
        "prompts": padded[: left + prompt],
        "responses": padded[left + prompt :],
        "input_ids": padded,
        "labels": pad(ids[prompt:], (left + prompt, right), value=-100),
        "attention_mask": mask,
        "position_ids": (mask.cumsum(0) - 1).clamp(min=0),
        "response_mask": mask[left + prompt :],
        "log_probs": pad(torch.randn(answer, generator=generator), (0, right)),
        "reward": 0.5,
    }


@pytest.mark.parametrize("rooms", [(0, 0), (512, 1024)])
def test_a_rollout_takes_under_a_third_of_its_bytes_by_every_put(client, rooms):
    value = rollout(300, 500, *rooms)
    puts = [
        lambda **pack: tensors.put(client, "key", value, **pack) and "key",
        lambda **pack: tensors.put_many(client, {"key": value}, **pack) and "key",
        lambda **pack: tensors.put_many(client, iter([("key", value)]), **pack) and "key",
        lambda **pack: tensors.put_under(client, "under/", value, **pack),
        lambda **pack: tensors.put_many_under(client, "under/", [value], **pack)[0],
    ]
    for put in puts:
        sizes = []
        for options in ({}, {"pack": "lz4"}, {"pack": "none"}):
            key = put(**options)
            assert form_of(tensors.get(client, key)) == form_of(value)
            sizes.append(len(client.get(key)))
        assert sizes[1] < sizes[0] < sizes[2] / 3


def test_asyncio_stores_and_reads_a_packed_rollout(node):
    async def relay():
        async with aio.AsyncClient(node.addresses) as c:
            await c.put("key", tensors.encode_parts(rollout()))
            [found] = await c.get_many(["key"], allocate=bytearray, decode=tensors.decode)
            return found, len(await c.get("key"))

    found, size = asyncio.run(relay())
    assert form_of(found) == form_of(rollout())
    assert size < len(stored(rollout(), pack="none")) / 3


@pytest.mark.parametrize("options", [{}, {"pack": "lz4"}, {"pack": "none"}], ids=str)
def test_a_queue_packs_items_and_parts_as_its_handle_says(client, node, options):
    value, queue = rollout(300, 500, 512, 1024), client.queue("q", **options)

    async def put():
        async with aio.AsyncClient(node.addresses) as c:
            await c.queue("q", **options).put(value)

    asyncio.run(put())
    pickle.loads(pickle.dumps(queue)).put_many([value])
    queue.put(value, item="a", part="only", parts=1)
    with client.queue("q").take(3, at_least=3, wait=10, fetch=False) as batch:
        assert batch.sizes == [len(stored(value, **options))] * 3
        assert [form_of(each.get("only", each)) for each in batch.values] == [form_of(value)] * 3


@st.composite
def integer_bytes(draw, width):
    """Runs of noise, constants and ramps, each near a number that may be an end of its type."""
    noise, top = np.random.default_rng(draw(st.integers(0, 99))), 1 << 8 * width
    bases = st.sampled_from([0, top - 100, top // 2 - 3, top - 1]) | st.integers(0, top - 1)
    runs = [np.zeros(0, np.uint64)]
    for _ in range(draw(st.integers(0, 4))):
        count, bits = 6 * draw(st.integers(0, 200)), draw(st.integers(0, 8 * width))
        spread = noise.integers(1 << bits, size=count, dtype=np.uint64)
        rise = np.arange(count, dtype=np.uint64) * np.uint64(draw(st.integers(0, 1)))
        runs.append(spread + rise + np.uint64(draw(bases)))
    return np.concatenate(runs).astype(f"u{width}")


CUTS = [
    lambda a: a,
    lambda a: a[1::2],
    lambda a: a.reshape(len(a) // 6, 6).T,
    lambda a: a[0] if len(a) else a,
]


@values.examples(400)
@given(data=st.data(), dtype=st.sampled_from(NUMPY_DTYPES), pack=st.sampled_from(PACKS))
def test_every_integer_dtype_of_numpy_comes_back_bit_for_bit(data, dtype, pack):
    array = data.draw(integer_bytes(dtype.itemsize)).view(dtype)
    value = [np.asarray(cut(array)) for cut in CUTS]
    found = stored(value, pack=pack)
    assert form_of(tensors.decode(bytearray(found))) == form_of(value)
    assert len(found) <= len(stored(value, pack="none"))


@values.examples(200)
@given(data=st.data(), dtype=st.sampled_from(TORCH_DTYPES), pack=st.sampled_from(PACKS))
def test_every_integer_dtype_of_pytorch_comes_back_bit_for_bit(data, dtype, pack):
    raw = data.draw(integer_bytes(dtype.itemsize).filter(len))
    tensor = torch.from_numpy(raw & 1 if dtype == torch.bool else raw).view(dtype)
    value = [cut(tensor) for cut in CUTS]
    assert form_of(tensors.decode(bytearray(stored(value, pack=pack)))) == form_of(value)


@pytest.mark.parametrize("pack", ["ints", "lz4"])
@pytest.mark.parametrize("layout", [torch.jagged, torch.strided])
def test_nested_tensors_and_long_arrays_are_packed(any_client, layout, pack):
    rows = [torch.randint(150_000, (length,)) for length in (70_000, 0, 3, 200_001)]
    value = {"ids": torch.nested.as_nested_tensor(rows, layout=layout)}
    tensors.put(any_client, "key", value, pack=pack)
    assert len(any_client.get("key")) < 270_004 * 8 / 3
    assert form_of(tensors.get(any_client, "key")) == form_of(value)


def test_what_does_not_shrink_is_stored_as_before():
    noise = np.random.default_rng(1)
    value = [noise.integers(1 << 62, size=50_000), np.arange(9), np.zeros(9999), np.ones(999, "u1")]
    assert stored(value) == stored(value, pack="none")
    assert stored(value).startswith(b"LHT2")
    assert stored(np.arange(511)) == stored(np.arange(511), pack="none")


def test_a_view_has_all_arrays_that_are_not_packed(client):
    value = {"ids": np.arange(4096), "log_probs": np.ones(4096)}
    for pack, viewed in [("none", [*value]), ("ints", ["log_probs"]), ("lz4", [])]:
        tensors.put(client, "key", value, pack=pack)
        with client.lease("key").view() as view:
            found, memory = tensors.decode(view), np.frombuffer(view, np.uint8)
            assert [name for name in value if np.shares_memory(found[name], memory)] == viewed
            assert form_of(found) == form_of(value)


@pytest.mark.parametrize("pack", ["zstd", "", None, True])
def test_an_unknown_pack_is_refused_even_with_nothing_to_pack(client, pack):
    error = leasehold.InvalidArgument if isinstance(pack, str) else TypeError
    with pytest.raises(error, match="pack must be one of"):
        tensors.put(client, "key", 1, pack=pack)
    with pytest.raises(error, match="pack must be one of"):
        tensors.put_many(client, {}, pack=pack)


def expect_refusal_in_little_memory(hostile):
    tracemalloc.start()
    try:
        with pytest.raises(leasehold.InvalidArgument, match="cannot be decoded"):
            tensors.decode(bytearray(hostile))
        assert tracemalloc.get_traced_memory()[1] < 256 * len(hostile)
    finally:
        tracemalloc.stop()


def with_header(whole, change):
    nest, text = struct.unpack_from("<II", whole, 4)
    end = 12 + nest + text
    described = json.loads(whole[12 + nest : end])
    change(*described[1:])
    new = json.dumps(described).encode()
    header = whole[:4] + struct.pack("<II", nest, len(new)) + whole[12 : 12 + nest] + new
    return header + bytes(-len(header) % 64) + whole[end + -end % 64 :]


@pytest.mark.parametrize("false", [0, -1, -300, 1, 7, 1 << 28, 1 << 40, 1 << 70, 8.0, None, "8"])
@pytest.mark.parametrize("place", ["size", "shape", "both", "packed size"])
@pytest.mark.parametrize("library", [np, torch])
def test_a_false_size_is_refused_before_its_memory_is_allocated(library, place, false):
    def change(specs, sizes):
        if place in ("size", "both"):
            specs[0][3] = false
        if place in ("shape", "both"):
            specs[0][2] = [false if place == "both" else false or 5, 3]
        if place == "packed size":
            sizes[0] = false

    whole = stored([library.arange(4096), library.arange(4096)])
    assert len(tensors.decode(bytearray(with_header(whole, lambda *_: None)))[1]) == 4096
    expect_refusal_in_little_memory(with_header(whole, change))


MANY = {"builtins.range": [None, {"list": [0, 1 << 22, 1]}]}


@pytest.mark.parametrize(
    "outline",
    [
        {"builtins.bytearray": [1 << 26, None]},
        {"numpy.bytes_": [1 << 26, None]},
        {"builtins.set": [None, {"list": [MANY]}]},
        {"builtins.complex": [None, MANY]},
        {"collections.deque": [MANY, None]},
        {"numpy.ndarray": [{"list": [""]}, {"list": ["S99999999", 1]}]},
    ],
    ids=lambda outline: next(iter(outline)),
)
def test_a_short_outline_cannot_stand_for_much_memory(outline):
    text = json.dumps([outline, []]).encode()
    expect_refusal_in_little_memory(b"LHT1" + struct.pack("<I", len(text)) + text)


def test_a_tensor_of_no_bytes_cannot_claim_elements():
    def change(specs):
        specs[0][2] = [1 << 20]

    with pytest.raises(leasehold.InvalidArgument, match="cannot be decoded"):
        tensors.decode(bytearray(with_header(stored(torch.empty(0)), change)))


@pytest.mark.parametrize("pack", ["ints", "lz4"])
def test_a_cut_value_is_refused_and_a_changed_byte_raises_nothing_else(pack):
    whole = stored([np.arange(600) % 7 * 1000, np.ones(600, bool)], pack=pack)
    for at in range(len(whole)):
        with pytest.raises(leasehold.InvalidArgument):
            tensors.decode(whole[:at])
        for byte in b"\0-9\x7f\xff":
            with contextlib.suppress(leasehold.InvalidArgument):
                tensors.decode(whole[:at] + bytes([byte]) + whole[at + 1 :])
