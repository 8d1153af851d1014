"""Generates the values that RL code holds, and compares them in value and type."""

import collections
import dataclasses
import enum
import math
import types
import uuid
from typing import Any, NamedTuple

import numpy as np
import torch
from hypothesis import HealthCheck, settings
from hypothesis import strategies as st
from hypothesis.extra import numpy as arrays
from tensordict import LazyStackedTensorDict, NonTensorData, NonTensorStack, TensorDict


def examples(count):
    """The same examples in every run, so that CI does not fail by chance."""
    return settings(
        max_examples=count,
        derandomize=True,
        database=None,
        deadline=None,
        suppress_health_check=[*HealthCheck],
    )


class Transition(NamedTuple):
    state: Any
    reward: Any


@dataclasses.dataclass
class Rollout:
    tokens: Any


@dataclasses.dataclass(frozen=True, slots=True)
class Frozen:
    tokens: Any


class Finish(enum.IntEnum):
    STOP = 1
    LENGTH = 2


DTYPES = sorted(
    {
        dtype
        for dtype in vars(torch).values()
        if isinstance(dtype, torch.dtype) and "qint" not in str(dtype) and "quint" not in str(dtype)
    },
    key=str,
)
COMMON_DTYPES = [torch.bfloat16, torch.bool, torch.float32, torch.int64, torch.uint8]
shapes = arrays.array_shapes(min_dims=0, max_dims=3, min_side=0, max_side=3)
text = st.text(st.characters() | st.sampled_from("\0\ud83d\ude00"), max_size=4)


@st.composite
def tensors(draw, dtypes=DTYPES, shapes=shapes):
    dtype, shape = draw(st.sampled_from(dtypes)), draw(shapes)
    bits = np.random.default_rng(draw(st.integers(0, 9)))
    size = 2 * math.prod(shape) * dtype.itemsize
    raw = torch.tensor(bits.integers(0, 2 if dtype is torch.bool else 256, size + 16, np.uint8))
    flat = raw.view(dtype)[1 : 1 + 2 * math.prod(shape)]
    return draw(
        st.sampled_from(
            [
                flat[: math.prod(shape)].view(shape),
                flat[::2].view(shape),
                flat[::2].view(shape[::-1]).permute([*range(len(shape))][::-1]),
                raw.view(dtype)[0].expand(shape),
                flat[: math.prod(shape)].view(shape).conj(),
            ]
        )
    )


@st.composite
def nested_tensors(draw, rows=st.integers(1, 3)):  # noqa: B008
    count, dtype = draw(rows), draw(st.sampled_from(COMMON_DTYPES))
    rest = draw(st.sampled_from([(), (2,), (3, 1)]))
    lengths = [draw(st.integers(0, 4)) for _ in range(count)]
    parts = [draw(tensors([dtype], st.just((length, *rest)))) for length in lengths]
    form = draw(st.sampled_from(["jagged", "strided", "uneven", "holes", "turned"]))
    if form == "strided":
        return torch.nested.nested_tensor(parts)
    if form == "uneven":
        return torch.nested.nested_tensor([torch.ones(n, n + 1, dtype=dtype) for n in lengths])
    if form == "holes":
        padded = draw(tensors([dtype], st.just((count, 4, *rest)))).contiguous()
        return torch.nested.narrow(padded, 1, 0, torch.tensor(lengths), layout=torch.jagged)
    jagged = torch.nested.nested_tensor(parts, layout=torch.jagged)
    return jagged.transpose(1, 2) if form == "turned" and rest else jagged


numpy_dtypes = (
    arrays.nested_dtypes(max_leaves=3)
    | arrays.unicode_string_dtypes(max_len=3)
    | arrays.byte_string_dtypes(max_len=3)
    | st.sampled_from([np.dtype(code) for code in "qQgG"] + [np.dtype(">q"), np.dtype("V3")])
)


@st.composite
def numpy_arrays(draw, dtypes=numpy_dtypes, shapes=shapes):
    dtype, shape = draw(dtypes), draw(shapes)
    if dtype.names is None and dtype.kind in "SU":
        array = draw(arrays.arrays(dtype, shape))
    else:
        bits = np.random.default_rng(draw(st.integers(0, 9)))
        raw = bits.integers(0, 2, math.prod(shape) * dtype.itemsize, np.uint8)
        array = np.ndarray(shape, dtype, raw)
    return draw(st.sampled_from([array, array.copy("F"), np.flip(array) if shape else array]))


def object_array(items):
    return np.fromiter(items, object, len(items))


hashable = st.one_of(
    st.none(),
    st.booleans(),
    st.integers() | st.just(-(7**900)),
    st.floats(allow_nan=False),
    text,
    st.binary(max_size=4),
    text.map(np.str_),
    st.binary(max_size=4).map(np.bytes_),
    st.integers(0, 9).map(np.int32),
    st.tuples(st.integers(), text),
    st.uuids(),
    st.sampled_from(Finish),
)
leaves = st.one_of(
    hashable,
    st.floats(),
    st.complex_numbers(),
    st.binary(max_size=4).map(bytearray),
    st.sampled_from([range(1, 9, 2), torch.Size([2, 3]), torch.bfloat16, torch.device("cuda:1")]),
    st.sets(hashable, max_size=3) | st.frozensets(hashable, max_size=3),
    numpy_arrays(),
    numpy_arrays().map(lambda array: array.view(np.memmap)),
    numpy_arrays(shapes=st.just(())).map(lambda array: array[()]),
    st.lists(st.text(max_size=3), max_size=3).map(lambda items: np.array(items, "T")),
    tensors(),
    st.builds(torch.nn.Parameter, tensors([torch.float32]), st.booleans()),
    nested_tensors(),
)


@st.composite
def tensordicts(draw, items, rows=st.integers(1, 3)):  # noqa: B008
    count = draw(rows)
    dense = tensors(COMMON_DTYPES, shapes.map(lambda shape: (count, *shape)))
    columns = st.one_of(
        dense,
        nested_tensors(st.just(count)),
        dense.map(lambda column: TensorDict({"inner": column}, [count])),
        items.map(lambda item: NonTensorData(item, batch_size=[count])),
        st.lists(items.map(NonTensorData), min_size=count, max_size=count).map(
            lambda rows: NonTensorStack(*rows)
        ),
    )
    entries = draw(st.dictionaries(st.sampled_from("abc"), columns, max_size=3))
    return TensorDict(entries, [count], names=draw(st.sampled_from([None, ["sample"]])))


def containers(items):
    lists, dicts = st.lists(items, max_size=3), st.dictionaries(hashable, items, max_size=3)
    rows = st.lists(tensors(COMMON_DTYPES), min_size=1, max_size=2)
    return st.one_of(
        lists,
        lists.map(tuple),
        lists.map(object_array),
        lists.map(lambda items: collections.deque(items, 5)),
        dicts,
        dicts.map(collections.OrderedDict),
        dicts.map(collections.Counter),
        dicts.map(lambda items: collections.defaultdict(list, items)),
        st.builds(types.SimpleNamespace, field=items),
        st.builds(Transition, items, items),
        st.builds(Rollout, items) | st.builds(Frozen, items),
        tensordicts(text | st.lists(st.integers(), max_size=2) | numpy_arrays()),
        rows.map(lambda rows: LazyStackedTensorDict(*[TensorDict({"x": row}) for row in rows])),
    )


storable = st.recursive(leaves, containers, max_leaves=5)


def form_of(value):
    """Plain data that is equal for two values only if they have the same types and bits."""
    return type(value), _contents(value)


def _contents(value):
    if isinstance(value, torch.Tensor):
        return _tensor_contents(value)
    if isinstance(value, str | bytes):
        return [*value]
    if isinstance(value, np.ndarray | np.generic):
        return _numpy_contents(np.asarray(value))
    if isinstance(value, NonTensorData):
        return value.batch_size, form_of(value.data)
    if isinstance(value, LazyStackedTensorDict):
        return value.stack_dim, form_of(value.tensordicts)
    if isinstance(value, TensorDict):
        return value.batch_size, value.names, form_of(dict(value.items()))
    if isinstance(value, dict):
        return getattr(value, "default_factory", None), form_of([*value.items()])
    if isinstance(value, list | tuple | collections.deque):
        return getattr(value, "maxlen", None), [form_of(item) for item in value]
    if isinstance(value, set | frozenset):
        return {item: type(item) for item in value}
    if isinstance(value, Rollout | Frozen):
        return form_of(value.tokens)
    if isinstance(value, types.SimpleNamespace):
        return form_of(vars(value))
    return repr(value) if isinstance(value, float | complex) else value


def _tensor_contents(tensor):
    if tensor.is_nested:
        return tensor.layout, tensor.dtype, [form_of(row) for row in tensor.unbind()]
    plain = tensor.detach().resolve_conj()
    bits = (plain if plain.element_size() > 1 else plain.view(torch.uint8)).reshape(-1, 1)
    copy = torch.empty(bits.shape, dtype=bits.dtype).copy_(bits)
    learns = isinstance(tensor, torch.nn.Parameter) and tensor.requires_grad
    return tensor.dtype, tensor.shape, learns, copy.view(torch.uint8).tolist()


def _numpy_contents(array):
    if array.dtype.names:
        items = [_numpy_contents(array[name]) for name in array.dtype.names]
    else:
        items = [form_of(item) for item in array.flat] if array.dtype.hasobject else array.tobytes()
    return array.dtype, array.dtype.type, array.shape, items


def one_of_each_codec():
    """Add only at the end, since the releases' archives have them by number."""
    ids = torch.arange(6)
    rows, named = [ids[:2], ids[2:]], TensorDict({"x": ids}, [6], names=["n"])
    return [
        *(bytearray(b"ab"), 1j, frozenset([1]), 7**900, range(3), {np.int32(3)}, "\ud83d"),
        collections.Counter(a=1),
        collections.OrderedDict(a=ids),
        collections.defaultdict(list, a=1),
        collections.deque([1], 3),
        types.SimpleNamespace(a=1),
        uuid.UUID(int=5),
        *(np.bytes_(b"a"), np.str_("a"), np.arange(3).view(np.memmap), object_array([1, "a"])),
        np.array(["a"], "T"),
        *(torch.Size([2]), torch.device("cpu"), torch.int8, torch.nn.Parameter(torch.ones(2))),
        torch.nested.nested_tensor(rows),
        torch.nested.nested_tensor(rows, layout=torch.jagged),
        named,
        LazyStackedTensorDict(named, named),
        LazyStackedTensorDict(stack_dim=0, batch_size=[2]),
        NonTensorData("a", batch_size=[2]),
        NonTensorStack(NonTensorData("a"), NonTensorData("b")),
        *(Transition(1, 2), Rollout(1), Finish.STOP),
    ]
