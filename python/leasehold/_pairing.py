"""Decides which arrays of two states are the same array. It looks only at their layouts.

Arrays are paired by the keys and positions that lead to them. A fetch can change nothing else in a
state, so all the rest must be as published already. That includes the names in a list of pairs.
"""

import json
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

from leasehold import _codecs
from leasehold._errors import InvalidArgument
from leasehold._tree import Layout, Path, holds_array, numbers_in

_ARRAY, _CONTAINER = "an array", "a container"


class Pair(NamedTuple):
    """The numbers of one array in the caller's layout and in the published one."""

    path: Path
    own: int
    published: int
    is_fixed: bool  # Filling it would not change what it stands for.


class _Node(NamedTuple):
    text: str  # Equal for equal values, and for any two arrays or containers.
    items: dict[Any, Any]
    is_ordered: bool = False
    array: int | None = None
    codec: str = ""
    arrangement: Any = None


def _node(outline: Any) -> _Node:
    if not isinstance(outline, dict):
        is_whole_number = isinstance(outline, float) and outline.is_integer()
        return _Node(repr(int(outline) if is_whole_number else outline), {})
    ((kind, content),) = outline.items()
    if kind == "array":
        return _Node(_ARRAY, {}, array=content)
    if kind == "dict":
        return _Node(_CONTAINER, {Layout(key, []).build([]): item for key, item in content})
    if kind in ("list", "tuple"):
        return _Node(_CONTAINER, dict(enumerate(content)), is_ordered=True)
    inner, extra = content
    if inner is not None:
        return _node(inner)._replace(codec=kind, arrangement=_codecs.arrangement(kind, extra))
    if kind in _codecs.SETS:
        extra = sorted(extra["list"][0]["list"], key=json.dumps)
    return _Node(f"{kind} {json.dumps(extra)}", {})


def is_extra_state(key: Any) -> bool:
    """A PyTorch module makes that anew for each state dict, and takes it only from a load."""
    return isinstance(key, str) and key.rpartition(".")[2] == "_extra_state"


def _is_extra_item(node: _Node, key: Any) -> bool:
    """By its key, or by the name before it in a pair."""
    is_paired = node.is_ordered and len(node.items) == 2 and key == 1
    return is_extra_state(node.items[0] if is_paired else key)


def in_extra_state(outline: Any) -> Iterator[int]:
    """The numbers of those arrays."""
    node = _node(outline)
    for key, item in node.items.items():
        yield from numbers_in(item) if _is_extra_item(node, key) else in_extra_state(item)


def pairs(own: Layout, published: Layout) -> list[Pair]:
    """One for each place of an array in `own`. Raises unless the rest of it is as published."""

    def walk(mine: Any, theirs: Any, path: Path, is_fixed: bool) -> Iterator[Pair]:
        if mine is None and not is_fixed and holds_array(theirs):
            return  # As a fetch leaves an array that was not asked for.
        one, other = _node(mine), _node(theirs)
        if one.text != other.text:
            raise unfillable(path, f"is {one.text:.80}, but was published as {other.text:.80}")
        if one.array is not None and other.array is not None:
            is_immutable = own.specs[one.array].kind not in ("numpy", "torch")
            yield Pair(path, one.array, other.array, is_fixed or is_immutable)
            return
        may_be_part = not is_fixed and one.codec not in _codecs.ARRAYS
        may_be_part = may_be_part and (not one.is_ordered or holds_array(theirs))
        if _are_arranged_apart(one, other) or (
            not may_be_part and one.items.keys() != other.items.keys()
        ):
            raise unfillable(path, "was published with other items")
        for key, item in one.items.items():
            if item is None and may_be_part and one.is_ordered:
                continue  # No other way leaves an item out of a sequence.
            if key in other.items:
                is_shape = one.codec == _codecs.JAGGED and key != "values"
                fixes = is_fixed or is_shape or _is_extra_item(other, key)
                yield from walk(item, other.items[key], (*path, key), fixes)
            elif item is not None:
                raise InvalidArgument(f"the published weights have no {[*path, key]}")

    return [*walk(own.outline, published.outline, (), False)]


def check_keys(keys: Iterable[Any], published: Layout) -> None:
    items = _node(published.outline).items
    for key in keys:
        if key not in items:
            raise InvalidArgument(f"the published weights have no {[key]}")


def _are_arranged_apart(one: _Node, other: _Node) -> bool:
    return one.codec == other.codec and one.arrangement != other.arrangement


def unfillable(path: Path, fault: str) -> InvalidArgument:
    if any(map(is_extra_state, path)):
        advice = "only a load sets extra state, so give the module itself: into=model"
    else:
        advice = "a fetch fills only arrays, so give just those, in dicts by name"
    return InvalidArgument(f"{[*path] or 'into'} {fault}; {advice}")


def check_positions(layouts: Sequence[Layout]) -> None:
    """Ranks whose arrays are paired by position must agree on whatever may be naming them."""
    unlike = [rank for rank, each in enumerate(layouts) if each.outline != layouts[0].outline]
    if not unlike:
        return
    first: dict[Path, tuple[int, _Node]] = {}
    by_position, fault = False, None
    for rank in [0, *unlike]:
        for path, node in _in_sequences(layouts[rank].outline, (), False):
            known_from, known = first.setdefault(path, (rank, node))
            by_position |= known_from != rank and node.array is not None
            is_absent = "None" in (known.text, node.text)
            if not is_absent and (known.text != node.text or _are_arranged_apart(known, node)):
                fault = fault or f"{[*path]} differs between ranks {known_from} and {rank}"
    if by_position and fault:
        raise InvalidArgument(f"{fault}, whose arrays are paired by position; give them in dicts")


def _in_sequences(outline: Any, path: Path, is_inside: bool) -> Iterator[tuple[Path, _Node]]:
    node = _node(outline)
    if is_inside := is_inside or node.is_ordered:
        yield path, node
    for key, item in node.items.items():
        yield from _in_sequences(item, (*path, key), is_inside)
