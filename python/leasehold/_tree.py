"""Splits a nested value into its arrays and a JSON outline of the rest.

Whatever `split` accepts, `Layout.build` gives back equal and of the same type. An outline is a JSON
scalar, or one of these:

    {"array": I}                      array number I
    {"inline": [SPEC, HEX]}           bytes or a NumPy scalar that is part of a key or of an extra
    {"list": [...]}, {"tuple": [...]}, {"dict": [[KEY, VALUE], ...]}
    {CODEC: [CONTENT, EXTRA]}         see `_codecs`; the content has the same path as the value
"""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from leasehold import _arrays, _codecs
from leasehold._arrays import Spec
from leasehold._errors import InvalidArgument
from leasehold._native import _pack

Path = tuple[Any, ...]

_DICTS = ("collections.Counter", "collections.OrderedDict", "collections.defaultdict")
_PLAIN_KINDS = ("array", "inline", "dict", "list", "tuple")
_DEEPEST = 64  # Far within what a reader's stack allows, wherever it decodes.


class Layout(NamedTuple):
    """All of a value but its arrays' bytes."""

    outline: Any
    specs: list[Spec]

    @classmethod
    def from_json(cls, parsed: Any) -> "Layout":
        outline, specs = parsed
        return cls(outline, [Spec(*spec) for spec in specs])

    def build(self, arrays: Sequence[Any]) -> Any:
        """The value. Whatever is made of an array that is given as None is None."""
        return _build(self.outline, arrays)


Special = Callable[[Any], Spec | None]


def split(
    value: Any, *, exact: bool = True, special: Special | None = None
) -> tuple[Layout, dict[Path, Any]]:
    """The layout of `value`, and its arrays in order, by the keys that lead to each.

    With `exact=False`, for a value that is only to be filled, an unknown subclass of a container or
    an array is taken for its base. Whatever `special` describes is an array too.
    """
    splitter = _Splitter(exact, special)
    return Layout(splitter.outline(value, ()), splitter.specs), splitter.arrays


def pack(value: Any) -> tuple[bytes, Layout | None, Collection[Any]]:
    """Its outer containers and their scalars, as bytes. The rest, if any, is split as one list."""
    splitter, others = _Splitter(True, None), []
    packed = _pack(value, lambda part, path: others.append(splitter.outline(part, path, len(path))))
    layout = Layout({"list": others}, splitter.specs) if others else None
    return packed, layout, splitter.arrays.values()


class _Refused(TypeError):
    """Names the place in the value, so the places around it add nothing."""


class _Splitter:
    def __init__(self, exact: bool, special: Special | None) -> None:
        self.exact = exact
        self.special = special
        self.specs: list[Spec] = []
        self.arrays: dict[Path, Any] = {}
        self._offsets: dict[int, Any] = {}

    def outline(self, value: Any, path: Path, depth: int = 0, inline: bool = False) -> Any:
        if _codecs.is_json(value):
            return value
        try:
            if depth > _DEEPEST:
                raise TypeError(f"it contains itself, or is nested over {_DEEPEST} deep")
            return self._composite(value, path, depth + 1, inline)
        except _Refused:
            raise
        except TypeError as error:
            place = f" at {[*path]}" if path else ""
            raise _Refused(f"the {type(value).__name__}{place} cannot be stored: {error}") from None

    def _composite(self, value: Any, path: Path, depth: int, inline: bool) -> Any:
        if self.special and not inline and (spec := self.special(value)):
            return self._array(value, path, spec)
        if _codecs.is_plain_array(value):
            return _inline(value) if inline else self._array(value, path)
        if type(value) not in (dict, list, tuple):
            if reduced := _codecs.reduce(value):
                name, content, extra = reduced
                inner = self.outline(content, path, depth, inline)
                return {name: [inner, self.outline(extra, path, depth, inline=True)]}
            if self.exact or not (_arrays.is_array(value) or _is_container(value)):
                raise TypeError(_why_not(value))
            if _arrays.is_array(value):
                return self._array(value, path)
        if isinstance(value, Mapping):
            keys = [self.outline(key, path, depth, inline=True) for key in value]
            items = [self.outline(item, (*path, key), depth, inline) for key, item in value.items()]
            return {"dict": [[*pair] for pair in zip(keys, items, strict=True)]}
        items = [self.outline(item, (*path, i), depth, inline) for i, item in enumerate(value)]
        return {"list" if isinstance(value, list) else "tuple": items}

    def _array(self, array: Any, path: Path, spec: Spec | None = None) -> Any:
        outline = {"array": len(self.specs)}
        # Jagged tensors can be added or multiplied only if they have the very same offsets.
        if path and path[-1] in ("offsets", "lengths") and _arrays.is_tensor(array):
            first = self._offsets.setdefault(id(array), outline)
            if first is not outline:
                return first
        self.specs.append(spec or _arrays.describe(array))
        self.arrays[path] = array
        return outline


def _inline(array: Any) -> Any:
    if not isinstance(array, bytes | np.generic):
        raise TypeError("an array cannot be part of a key, a set or an attribute")
    return {"inline": [_arrays.describe(array), _arrays.to_raw(array).tobytes().hex()]}


def _is_container(value: Any) -> bool:
    return isinstance(value, Mapping | list | tuple)


def _why_not(value: Any) -> str:
    if _arrays.is_array(value):
        _arrays.describe(value)  # It may have a more telling cause.
        plain = "torch.Tensor" if _arrays.is_tensor(value) else "array"
        return f"it would come back as a plain {plain}; convert it to one"
    for base in (Mapping, list, tuple, str, int, float):
        if isinstance(value, base):
            name = "dict" if base is Mapping else base.__name__
            return f"it would come back as a plain {name}; convert it with {name}()"
    return "only pickle could restore its type"


def _build(outline: Any, arrays: Sequence[Any]) -> Any:
    return _Builder(arrays).build(outline)


class _Builder:
    """It copies no array twice, so what it allocates is bounded by the arrays and the outline."""

    def __init__(self, arrays: Sequence[Any]) -> None:
        self._arrays = arrays
        self._copied: set[int] = set()

    def build(self, outline: Any, copies: bool = False) -> Any:
        if not isinstance(outline, dict):
            return outline
        ((kind, content),) = outline.items()
        if kind == "array":
            return self._to_copy(content) if copies else self._arrays[content]
        if kind == "inline":
            return _from_inline(Spec(*content[0]), content[1])
        if kind == "dict":
            return {self.build(key): self.build(item, copies) for key, item in content}
        if kind in ("list", "tuple"):
            items = [self.build(item, copies) for item in content]
            return items if kind == "list" else tuple(items)
        inner, extra = content
        built = self.build(inner, copies or kind in _codecs.COPYING)
        if built is None and inner is not None:
            return None
        return _codecs.restore(kind, built, _build(extra, []))

    def _to_copy(self, number: int) -> Any:
        if number < 0 or number in self._copied:
            raise InvalidArgument(f"array {number} is used twice")
        self._copied.add(number)
        return self._arrays[number]


def _from_inline(spec: Spec, text: str) -> Any:
    value = _arrays.from_raw(spec, np.frombuffer(bytes.fromhex(text), np.uint8))
    if not isinstance(value, bytes | np.generic):
        raise InvalidArgument("an array cannot be part of the outline")
    return value


def paths(layout: Layout) -> list[Path]:
    """The keys that lead to each array of `layout`."""
    first: dict[int, Path] = {}
    for number, path in _walk(layout.outline, ()):
        first.setdefault(number, path)
    return [first[number] for number in range(len(first))]


def specs_by_path(layout: Layout) -> dict[Path, Spec]:
    return {path: layout.specs[number] for number, path in _walk(layout.outline, ())}


def holds_array(outline: Any) -> bool:
    return any(_walk(outline, ()))


def numbers_under(layout: Layout, keys: Collection[Any]) -> set[int]:
    """The arrays in those items of a dict."""
    return {number for number, path in _walk(layout.outline, ()) if path[0] in keys}


def numbers_in(outline: Any) -> list[int]:
    return [number for number, _ in _walk(outline, ())]


def items(layout: Layout, only: Callable[[Any], bool] | None) -> list[Any]:
    """The outline of each (name, value) that `only` accepts, of a mapping or a list of pairs."""
    outline, pairs = layout.outline, None
    while isinstance(outline, dict) and "array" not in outline and pairs is None:
        ((kind, content),) = outline.items()
        if kind == "dict":
            pairs = content
        elif kind in ("list", "tuple"):
            pairs = [each.get("tuple", []) if isinstance(each, dict) else [] for each in content]
        else:
            outline = content[0]
    if pairs is None or any(len(pair) != 2 or holds_array(pair[0]) for pair in pairs):
        raise InvalidArgument("these weights are neither a dict nor pairs, so they must be fetched")
    return [{"tuple": pair} for pair in pairs if only is None or only(_build(pair[0], []))]


def join_dicts(layouts: Iterable[Layout]) -> Layout:
    """That of one dict, with the items of several that share no key."""
    specs: list[Spec] = []
    parts = [_renumbered(each.outline["dict"], each.specs, specs) for each in layouts]
    return Layout({"dict": [item for part in parts for item in part]}, specs)


def _walk(outline: Any, path: Path) -> Iterator[tuple[int, Path]]:
    if not isinstance(outline, dict):
        return
    ((kind, content),) = outline.items()
    if kind == "array":
        yield content, path
    elif kind == "dict":
        for key, item in content:
            yield from _walk(item, (*path, _build(key, [])))
    elif kind in ("list", "tuple"):
        for index, item in enumerate(content):
            yield from _walk(item, (*path, index))
    elif kind != "inline":
        yield from _walk(content[0], path)


def merge(layouts: Sequence[Layout]) -> Layout:
    """A layout with the dict keys of all. Where several have a place, it is as in the first."""
    outline, specs = layouts[0].outline, [*layouts[0].specs]
    for other in layouts[1:]:
        if other.outline != layouts[0].outline:
            outline = _merged(outline, other.outline, other.specs, specs)
    merged = Layout(outline, specs)
    if lost := {path for each in layouts for path in paths(each)}.difference(paths(merged)):
        raise InvalidArgument(f"{[*lost.pop()]} is an array in one state, and not in another")
    return merged


def _merged(own: Any, other: Any, others: list[Spec], specs: list[Spec]) -> Any:
    if not (isinstance(own, dict) and isinstance(other, dict)):
        return own
    if own.keys() != other.keys():
        return _merged_across_types(own, other, others, specs)
    ((kind, content),) = own.items()
    if kind == "dict":
        items = {repr(key): [key, item] for key, item in content}
        for key, item in other[kind]:
            if (known := items.get(repr(key))) is None:
                items[repr(key)] = [key, _renumbered(item, others, specs)]
            else:
                known[1] = _merged(known[1], item, others, specs)
        return {kind: [*items.values()]}
    if kind in ("array", "inline") or len(content) != len(other[kind]):
        return own
    return {
        kind: [_merged(*pair, others, specs) for pair in zip(content, other[kind], strict=True)]
    }


def _merged_across_types(own: Any, other: Any, others: list[Spec], specs: list[Spec]) -> Any:
    """As of a dict and an OrderedDict. The type is that of `own`."""
    ((kind, content),), ((other_kind, other_content),) = own.items(), other.items()
    if other_kind not in _PLAIN_KINDS:
        merged = _merged(own, other_content[0], others, specs)
        _check_adds_nothing(other_kind, own, merged)
        return merged
    if kind in _PLAIN_KINDS:
        are_sequences = {kind, other_kind} == {"list", "tuple"}
        return _merged(own, {kind: other_content}, others, specs) if are_sequences else own
    inner = _merged(content[0], other, others, specs)
    _check_adds_nothing(kind, content[0], inner)
    return {kind: [inner, content[1]]}


def _check_adds_nothing(kind: str, before: Any, after: Any) -> None:
    if after != before and kind not in _DICTS:
        raise InvalidArgument(f"one state has a {kind} where another has other items in a dict")


def _renumbered(outline: Any, others: list[Spec], specs: list[Spec]) -> Any:
    """The outline, once its arrays have been moved from `others` to the end of `specs`."""
    numbers: dict[int, int] = {}  # Jagged tensors may share their offsets.

    def moved(part: Any) -> Any:
        if isinstance(part, list):
            return [*map(moved, part)]
        if not isinstance(part, dict):
            return part
        ((kind, content),) = part.items()
        if kind != "array":
            return {kind: moved(content)}
        if numbers.setdefault(content, len(specs)) == len(specs):
            specs.append(others[content])
        return {kind: numbers[content]}

    return moved(outline)
