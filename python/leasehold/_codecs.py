"""The types that are stored as something plainer, and come back as themselves.

A codec reduces a value to its content, which may hold arrays, and an extra, which may not. Codecs
are named in stored values, so whatever a name has stored must restore. Restoring imports only the
modules named here: a user's class is looked for among the modules that are already loaded.
"""

import contextlib
import dataclasses
import enum
import functools
import inspect
import re
import sys
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import numpy as np

from leasehold import _imports
from leasehold._arrays import is_array, is_tensor

_JSON_INT_BITS = 2048  # Python refuses to print or parse very long decimals.
_SURROGATE = re.compile("[\ud800-\udfff]")  # JSON would join two into one character.
_FACTORIES = {cls.__name__: cls for cls in (bool, dict, float, int, list, set, str, tuple)}

SETS = ("builtins.set", "builtins.frozenset")
JAGGED = "torch.nested._internal.nested_tensor.NestedTensor"
ARRAYS = ("numpy.ndarray", "torch.Tensor", JAGGED)  # Each is one array, stored as several items.
COPYING = ("builtins.bytearray", "numpy.bytes_", "torch.Tensor")  # The arrays in their content.


def _is_plain(extra: Any) -> bool:
    if isinstance(extra, list | tuple):
        return all(map(_is_plain, extra))
    return extra is None or isinstance(extra, int | str)


class Codec(NamedTuple):
    """`restore` is given only such things as `reduce` gives. In their place, a number, a range or
    an array could stand for any number of items."""

    reduce: Callable[[Any], tuple[Any, Any]]
    restore: Callable[[Any, Any, Any], Any]  # From the class, the content and the extra.
    content: type
    accepts_extra: Callable[[Any], bool] = _is_plain


def _content(reduce: Callable[[Any], Any], content: type) -> Codec:
    return Codec(lambda value: (reduce(value), None), lambda cls, given, _: cls(given), content)


def _arguments(reduce: Callable[[Any], list[Any]], *types: type) -> Codec:
    return Codec(
        lambda value: (None, reduce(value)),
        lambda cls, _, arguments: cls(*arguments),
        type(None),
        lambda extra: type(extra) is list and len(extra) == len(types) and _are(extra, types),
    )


def _are(values: Iterable[Any], types: Iterable[type]) -> bool:
    return all(map(isinstance, values, types))


def _slots(value: Any) -> dict[str, Any]:
    """Even those behind a subclass's property. One behind a plain default is not in use."""
    members = [each for cls in reversed(type(value).__mro__) for each in vars(cls).items()]
    visible = dict(members)
    return {
        name: member
        for name, member in members
        if inspect.ismemberdescriptor(member) and inspect.isdatadescriptor(visible[name])
    }


def _with_attributes(value: Any, attributes: dict[str, Any]) -> Any:
    """It runs no setter, which would convert a value a second time."""
    slots = _slots(value) if attributes else {}
    for name, attribute in attributes.items():
        if name in slots:
            slots[name].__set__(value, attribute)
        else:
            vars(value)[name] = attribute
    return value


def _reduce_defaultdict(value: Any) -> tuple[Any, Any]:
    factory = value.default_factory
    if factory is not None and factory not in _FACTORIES.values():
        raise TypeError(f"the factory of a defaultdict must be one of {[*_FACTORIES]}")
    return dict(value), factory and factory.__name__


def _reduce_objects(array: Any) -> tuple[Any, Any]:
    if array.dtype != np.dtype(array.dtype.char):
        raise TypeError(f"the options of {array.dtype} would be lost")
    return [*array.flat], [array.dtype.char, array.shape]


def _restore_objects(_: Any, items: list[Any], extra: Any) -> Any:
    if extra[0] not in ("O", "T"):
        raise TypeError(f"{extra[0]!r} is no dtype of objects")
    if extra[0] == "T" and not all(isinstance(item, str) for item in items):
        raise TypeError("an array of strings holds something else")
    array = np.empty(len(items), extra[0])
    for index, item in enumerate(items):
        array[index] = item
    return array.reshape(extra[1])


# These two go round PyTorch's dispatcher, as its own pickling does. It takes 0.2 ms a call.
def _reduce_jagged(tensor: Any) -> tuple[Any, Any]:
    parts = {"values": tensor._values, "offsets": tensor.offsets(), "lengths": tensor.lengths()}
    # Padding depends on whether these are known. Each is held as the length of a tensor.
    known = [tensor._min_seqlen_tensor, tensor._max_seqlen_tensor]
    return parts, [tensor._ragged_idx, *[None if each is None else len(each) for each in known]]


def _restore_jagged(cls: Any, parts: dict[str, Any], extra: Any) -> Any:
    if parts["values"] is None:
        return None
    dimension, *bounds = extra
    known = {
        name: sys.modules["torch"].zeros(bound, 0)
        for name, bound in zip(["min_seqlen", "max_seqlen"], bounds, strict=True)
        if bound is not None
    }
    return cls(**parts, _ragged_idx=dimension, _metadata_cache=known)


def _restore_nested(_: Any, rows: list[Any], dtype: Any) -> Any:
    if any(row is None for row in rows):
        return None
    if not all(is_tensor(row) and not row.is_nested for row in rows):
        raise TypeError("the rows of a nested tensor must be plain tensors")
    return sys.modules["torch"].nested.nested_tensor(rows, dtype=dtype)


def _restore_parameter(cls: Any, tensor: Any, requires_grad: bool) -> Any:
    """After a fetch in place, the tensor is the caller's, and may be unable to have a gradient."""
    if isinstance(tensor, cls):
        return tensor
    with sys.modules["torch"].inference_mode(tensor.is_inference()):
        return cls(tensor, requires_grad and (tensor.is_floating_point() or tensor.is_complex()))


def _device(value: Any) -> str | None:
    return None if value.device is None else "cpu"


def _reduce_tensordict(value: Any) -> tuple[Any, Any]:
    return dict(value.items()), [value.batch_size, _device(value), value.names]


def _with_batch(cls: Any, content: Any, extra: Any) -> Any:
    batch_size, device, names = extra
    return cls(content, batch_size, device=device and "cpu", names=names if any(names) else None)


def _restore_tensordict(cls: Any, entries: dict[str, Any], extra: Any) -> Any:
    for each in entries.values():  # It would convert any other.
        if not (each is None or is_array(each) or hasattr(each, "batch_size")):
            raise TypeError(f"a TensorDict holds no {type(each).__name__}")
    return _with_batch(cls, entries, extra)


# In these two, the extra is a list only if there is more to say than its first item.
def _reduce_non_tensor(value: Any) -> tuple[Any, Any]:
    extra = [value.batch_size, _device(value), value.names]
    return [value.data], extra if value.device or any(value.names) else value.batch_size


def _restore_non_tensor(cls: Any, content: list[Any], extra: Any) -> Any:
    extra = extra if type(extra) is list else [extra, None, []]
    return _with_batch(
        lambda data, size, **options: cls(data, batch_size=size, **options), content[0], extra
    )


def _reduce_stack(value: Any) -> tuple[Any, Any]:
    items, dimension, name = [*value.tensordicts], value.stack_dim, value._td_dim_name
    if items:
        return items, dimension if name is None else [dimension, name, None]
    sizes = [size for i, size in enumerate(value.batch_size) if i != dimension]
    return items, [dimension, name, [sizes, _device(value), value.names]]


def _restore_stack(cls: Any, items: list[Any], extra: Any) -> Any:
    dimension, name, empty = extra if type(extra) is list else [extra, None, None]
    if empty is None:
        return cls(*items, stack_dim=dimension, stack_dim_name=name)
    batch_size, device, names = empty
    stack = cls(stack_dim=dimension, batch_size=batch_size, device=device and "cpu")
    if any(names):
        stack.names = names
    return stack


_STACK = Codec(_reduce_stack, _restore_stack, list)

# Each is for exactly the class of that name, and not for its subclasses.
_BY_CLASS = {
    "builtins.bytearray": _content(bytes, bytes),
    "builtins.complex": _arguments(lambda value: [value.real, value.imag], float, float),
    "builtins.frozenset": _arguments(lambda value: [[*value]], list),
    "builtins.int": _arguments(lambda value: [hex(value), 16], str, int),
    "builtins.range": _arguments(
        lambda value: [value.start, value.stop, value.step], int, int, int
    ),
    "builtins.set": _arguments(lambda value: [[*value]], list),
    "builtins.str": _arguments(
        lambda value: [value.encode("utf-8", "surrogatepass"), "utf-8", "surrogatepass"],
        bytes,
        str,
        str,
    ),
    "collections.Counter": _content(dict, dict),
    # A state dict has the versions of its modules in an attribute.
    "collections.OrderedDict": Codec(
        lambda value: (dict(value), vars(value)),
        lambda cls, items, attributes: _with_attributes(cls(items), attributes),
        dict,
        lambda attributes: type(attributes) is dict,
    ),
    "collections.defaultdict": Codec(
        _reduce_defaultdict, lambda cls, items, name: cls(name and _FACTORIES[name], items), dict
    ),
    "collections.deque": Codec(
        lambda value: ([*value], value.maxlen), lambda cls, items, most: cls(items, most), list
    ),
    "types.SimpleNamespace": Codec(
        lambda value: (vars(value), None), lambda cls, attributes, _: cls(**attributes), dict
    ),
    "uuid.UUID": _arguments(lambda value: [value.hex], str),
    # As arrays these would lose their trailing NULs, and could not be empty.
    "numpy.bytes_": _content(lambda value: bytes(memoryview(value)), bytes),
    "numpy.str_": _content(lambda value: "".join([*value]), str),
    "numpy.memmap": Codec(
        lambda value: (np.asarray(value), None), lambda cls, array, _: array.view(cls), object
    ),
    "numpy.ndarray": Codec(_reduce_objects, _restore_objects, list),
    "torch.Size": _arguments(lambda value: [[*value]], list),
    "torch.Tensor": Codec(
        lambda value: ([*value.unbind()], value.dtype),
        _restore_nested,
        list,
        lambda dtype: isinstance(dtype, sys.modules["torch"].dtype),
    ),
    "torch.device": _arguments(lambda value: [str(value)], str),
    "torch.dtype": Codec(
        lambda value: (None, str(value).removeprefix("torch.")),
        lambda _, __, name: getattr(sys.modules["torch"], name),
        type(None),
    ),
    JAGGED: Codec(_reduce_jagged, _restore_jagged, dict),
    "torch.nn.Parameter": Codec(
        lambda value: (value.detach(), value.requires_grad),
        _restore_parameter,
        object,
    ),
    "tensordict.LazyStackedTensorDict": _STACK,
    "tensordict.NonTensorData": Codec(_reduce_non_tensor, _restore_non_tensor, list),
    "tensordict.NonTensorStack": _STACK,
    "tensordict.TensorDict": Codec(_reduce_tensordict, _restore_tensordict, dict),
}


def _attributes(value: Any) -> dict[str, Any]:
    in_slots = {}
    for name, slot in _slots(value).items():
        with contextlib.suppress(AttributeError):  # It is not set.
            in_slots[name] = slot.__get__(value)
    return in_slots | getattr(value, "__dict__", {})


def _reduce_named_tuple(value: Any) -> tuple[Any, Any]:
    if getattr(value, "__dict__", None):
        raise TypeError("the attributes of a named tuple would be lost")
    return tuple(value), value._fields


def _restore_named_tuple(cls: Any, items: tuple[Any, ...], fields: tuple[str, ...]) -> Any:
    if fields != cls._fields:
        raise TypeError(f"{cls.__name__} was stored with the fields {fields}, not {cls._fields}")
    return cls._make(items)


def _restore_member(cls: Any, _: Any, extra: list[Any]) -> Any:
    """The class's own error would print the value, which may have any length as text."""
    (value,) = extra
    if is_json(value) or _is_plain(value):
        return cls(value)
    for member in cls.__members__.values():
        if type(member.value) is type(value) and member.value == value:
            return member
    raise TypeError(f"{cls.__name__} has no member with that {type(value).__name__}")


# These are for the user's own classes, whose names are stored beside the extra.
_BY_FAMILY = {
    "dataclass": Codec(
        lambda value: (_attributes(value), None),
        lambda cls, attributes, _: _with_attributes(object.__new__(cls), attributes),
        dict,
    ),
    "enum": _arguments(lambda member: [member.value], object)._replace(restore=_restore_member),
    "namedtuple": Codec(_reduce_named_tuple, _restore_named_tuple, tuple),
}


def _family(cls: type) -> str | None:
    if issubclass(cls, enum.Enum):
        return "enum"
    if issubclass(cls, tuple) and hasattr(cls, "_make"):
        return "namedtuple"
    return "dataclass" if dataclasses.is_dataclass(cls) and cls.__new__ is object.__new__ else None


def _loaded(module: str, name: str) -> Any:
    found = sys.modules.get(module)
    for part in name.split("."):
        found = getattr(found, "__dict__", {}).get(part)
    return found


@functools.lru_cache(maxsize=256)
def _name_of_class(cls: type) -> str | None:
    return next((name for name in _BY_CLASS if _loaded(*name.rsplit(".", 1)) is cls), None)


def is_json(value: Any) -> bool:
    """Whether `value` is a scalar that JSON gives back unchanged."""
    cls = type(value)
    if cls is str:
        return value.isascii() or not _SURROGATE.search(value)
    if cls is int:
        return bool(value.bit_length() <= _JSON_INT_BITS)
    return value is None or cls is float or cls is bool


def is_plain_array(value: Any) -> bool:
    """Whether `value` comes back as the same type from its dtype, shape and bytes."""
    cls = type(value)
    if cls is np.ndarray:
        return bool(value.dtype.char not in "OT")
    if is_tensor(value):
        return cls is sys.modules["torch"].Tensor and not value.is_nested
    if isinstance(value, np.generic):
        return cls is value.dtype.type and not isinstance(value, str | bytes)
    return cls is bytes


def reduce(value: Any) -> tuple[str, Any, Any] | None:
    """The name of the codec for `value`, its content and its extra. None if there is no codec."""
    cls: Any = type(value)
    if name := _name_of_class(cls):
        return name, *_BY_CLASS[name].reduce(value)
    if not (family := _family(cls)):
        return None
    if _loaded(cls.__module__, cls.__qualname__) is not cls:
        raise TypeError(f"a reader could not find {cls.__qualname__} by name in {cls.__module__}")
    content, extra = _BY_FAMILY[family].reduce(value)
    return family, content, [cls.__module__, cls.__qualname__, extra]


def arrangement(name: str, extra: Any) -> Any:
    """The part of an extra's outline that says what each item of the content stands for."""
    position = {"namedtuple": 2, "numpy.ndarray": 1, JAGGED: 0}.get(name)
    return None if position is None else extra["list"][position]


def restore(name: str, content: Any, extra: Any) -> Any:
    if name in _BY_FAMILY:
        module, class_name, extra = list.copy(extra)  # Another type may be costly to unpack.
        cls = _loaded(module, class_name)
        if not isinstance(cls, type) or _family(cls) != name:
            raise TypeError(f"it needs the {name} {class_name}; import {module} first")
        codec = _BY_FAMILY[name]
    else:
        codec = _BY_CLASS[name]
        module, class_name = name.rsplit(".", 1)
        cls = getattr(_imports.load(module), class_name)
    if not (isinstance(content, codec.content) and codec.accepts_extra(extra)):
        raise TypeError(f"a {name} is not made of such parts")
    return codec.restore(cls, content, extra)
