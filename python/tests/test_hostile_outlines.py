"""A false outline gives a value or `InvalidArgument`, and takes no more than the stated memory."""

import json
import struct
import tracemalloc

import numpy as np
import pytest
import torch

import leasehold
import values
from leasehold import _arrays, _codecs, _tree, tensors

MOST_GROWTH = 800
MANY = 1 << 17
FIRST = {"array": 0}
SIZE = {"torch.Size": [None, {"list": [{"list": [MANY]}]}]}
ROWS = {"tensordict.NonTensorData": [{"list": ["a"]}, SIZE]}
STAND_FOR_MUCH = [
    MANY * 64,
    "S99999999",
    None,
    {"builtins.range": [None, {"list": [0, MANY, 1]}]},
    {"array": -1},
    {"array": -2},
    {"inline": [["scalar", "'u1'", [MANY, 0], 0], ""]},
    ROWS,
    {"tensordict.NonTensorStack": [{"list": [ROWS, ROWS]}, 0]},
]
HOLLOW = [np.zeros((MANY, 0)), torch.zeros(MANY, 0)]


def is_refused(outline, arrays):
    text = json.dumps([outline, [*map(_arrays.describe, arrays)]]).encode()
    stored = bytearray(b"LHT1" + struct.pack("<I", len(text)) + text)
    for array in arrays:
        stored += bytes(-len(stored) % 64) + _arrays.to_raw(array).tobytes()
    tracemalloc.start()
    try:
        tensors.decode(stored)
    except leasehold.InvalidArgument:
        return True
    finally:
        peak = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
        assert peak < MOST_GROWTH * len(stored), text
    return False


def with_each_part_as(false, part):
    if isinstance(part, list):
        for i, item in enumerate(part):
            yield from ([*part[:i], new, *part[i + 1 :]] for new in with_each_part_as(false, item))
        return
    yield false
    if isinstance(part, dict) and part.keys().isdisjoint(["array", "inline"]):
        ((kind, content),) = part.items()
        yield from ({kind: new} for new in with_each_part_as(false, content))


def test_there_is_an_example_of_each_codec():
    names = {_codecs.reduce(value)[0] for value in values.one_of_each_codec()}
    assert names == {*_codecs._BY_CLASS, *_codecs._BY_FAMILY}


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("value", values.one_of_each_codec(), ids=lambda each: type(each).__name__)
def test_no_part_of_an_outline_can_stand_for_much_memory(value):
    tensors.decode(bytearray(b"".join(tensors.encode_parts(value))))  # It may import modules.
    layout, own = _tree.split(value)
    arrays = [*own.values(), *HOLLOW]
    assert not is_refused(layout.outline, arrays)
    for much in STAND_FOR_MUCH:
        for false in much, {"list": [much]}, {"dict": [["a", much]]}:
            for outline in with_each_part_as(false, layout.outline):
                is_refused(outline, arrays)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    ("copy", "array"),
    [
        ({"builtins.bytearray": [FIRST, None]}, b"ab"),
        ({"numpy.bytes_": [FIRST, None]}, b"ab"),
        ({"torch.Tensor": [{"list": [FIRST]}, {"torch.dtype": [None, "float32"]}]}, torch.ones(2)),
    ],
)
def test_no_array_is_copied_twice(copy, array):
    assert not is_refused(copy, [array])
    assert is_refused({"list": [copy, copy]}, [array])


@pytest.mark.parametrize(
    "around",
    [
        lambda inner: {"numpy.str_": [{"dict": [[1, inner]]}, None]},
        lambda inner: {"builtins.str": [None, {"list": [{"list": [inner]}]}]},
    ],
)
def test_a_string_is_not_made_of_another_ones_repr_which_doubles_it(around):
    outline = "\\"
    for _ in range(22):
        outline = around(outline)
    assert is_refused(outline, [])
