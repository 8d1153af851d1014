"""Splits nested dicts, lists and tuples into their arrays and a JSON outline of the rest."""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from leasehold._arrays import Spec, describe, is_array

Path = tuple[Any, ...]


class Layout(NamedTuple):
    """All of a value but its arrays' bytes. In `outline`, {"array": i} stands for array i."""

    outline: Any
    specs: list[Spec]

    @classmethod
    def from_json(cls, parsed: Any) -> "Layout":
        outline, specs = parsed
        return cls(outline, [Spec(*spec) for spec in specs])

    def build(self, arrays: Sequence[Any]) -> Any:
        return _build(self.outline, arrays)


def split(value: Any) -> tuple[Layout, dict[Path, Any]]:
    """The layout of `value`, and its arrays in order, by the keys that lead to each."""
    arrays: dict[Path, Any] = {}
    outline = _outline(value, (), arrays)
    return Layout(outline, [describe(array) for array in arrays.values()]), arrays


def _outline(value: Any, path: Path, arrays: dict[Path, Any]) -> Any:
    if is_array(value):
        arrays[path] = value
        return {"array": len(arrays) - 1}
    if value is None or isinstance(value, str | int | float):
        return value
    if isinstance(value, list | tuple):
        items = [_outline(item, (*path, i), arrays) for i, item in enumerate(value)]
        return {"list" if isinstance(value, list) else "tuple": items}
    if not isinstance(value, Mapping):
        raise TypeError(f"a {type(value).__name__}, at {[*path]}, cannot be stored without pickle")
    if not all(isinstance(key, str | int) for key in value):
        raise TypeError(f"the keys of the dict at {[*path]} must be str or int")
    return {"dict": [[key, _outline(item, (*path, key), arrays)] for key, item in value.items()]}


def _build(outline: Any, arrays: Sequence[Any]) -> Any:
    if not isinstance(outline, dict):
        return outline
    ((kind, content),) = outline.items()
    if kind == "array":
        return arrays[content]
    if kind == "dict":
        return {key: _build(item, arrays) for key, item in content}
    items = [_build(item, arrays) for item in content]
    return items if kind == "list" else tuple(items)


def paths(layout: Layout) -> list[Path]:
    """The keys that lead to each array of `layout`."""
    return [*split(layout.build([b""] * len(layout.specs)))[1]]
