"""A module's state dict, to be filled and then loaded.

Its entries may be copies. Those are made as precise as the module's tensors, and tied as they are,
so that what is checked of the copies holds for the module.
"""

import collections
import functools
import sys
from collections.abc import Iterator
from typing import Any

from leasehold import _fsdp2
from leasehold._arrays import bytes_of, is_tensor
from leasehold._modules import (
    Words,
    by_name,
    fsdp1_units,
    is_plain,
    local,
    place_of,
    storage_of,
    tensors_of,
    tree,
    words,
)
from leasehold._pairing import is_extra_state
from leasehold._shards import is_dtensor
from leasehold._tree import Layout, paths


def take(module: Any) -> tuple[Any, set[Any]]:
    """The state, and the keys of the entries that were widened."""
    _fsdp2.reshard_module(module)
    state, tensors = _state_dict(module), by_name(module)
    own = {*map(storage_of, tensors.values())}
    copies = [
        k for k, each in state.items() if is_plain(local(each)) and storage_of(each) not in own
    ]
    if not copies:
        return state, set()
    dtypes = {key: state[key].dtype for key in copies}
    _widen(state, copies, tensors)
    _tie(state, copies, _ties(module, tensors))
    return state, {key for key in copies if state[key].dtype != dtypes[key]}


def _state_dict(module: Any) -> Any:
    """In inference mode, PyTorch cannot detach a DTensor that was made outside it."""
    torch = sys.modules["torch"]
    if torch.is_inference_mode_enabled() and any(
        is_dtensor(each) and not each.is_inference() for each in by_name(module).values()
    ):
        with torch.inference_mode(False), torch.no_grad():
            return module.state_dict()
    return module.state_dict()


def narrow(state: Any, widened: set[Any], published: Layout) -> None:
    """The module's hooks get those entries in the dtypes that were published."""
    for path, spec in zip(paths(published), published.specs, strict=True) if widened else ():
        if path[0] in widened:
            state[path[0]] = state[path[0]].to(getattr(sys.modules["torch"], spec.dtype))


def load(module: Any, state: Any) -> None:
    """A module that saves only some of its tensors, as with a frozen base, keeps the others."""
    saved_by_default = {
        words(f"{path}.{name}")
        for path, part in tree(module)
        for name, _ in tensors_of(part)
        if name not in vars(part).get("_non_persistent_buffers_set", ())
    }
    saved = {
        words(key) for key, each in state.items() if is_tensor(each) and not is_extra_state(key)
    }
    if not (saved and saved < saved_by_default and _load_part(module, state)):
        module.load_state_dict(state)


def _load_part(module: Any, state: Any) -> bool:
    """False if its method takes no `strict`, or has `**options` and sets that itself."""
    try:
        module.load_state_dict(state, strict=False)
    except TypeError as error:
        if "'strict'" in str(error):
            return False
        raise
    return True


def places(module: Any) -> list[Any]:
    """These change if a state dict that was taken earlier may no longer be the module's."""
    if fsdp1_units(module):  # It gives only copies, and by a collective call.
        return []
    _fsdp2.reshard_module(module)
    return [(name, place_of(each)) for name, each in by_name(module).items()]


def _widen(state: Any, copies: list[Any], tensors: dict[Words, Any]) -> None:
    """A hook may rename, split or join too.

    So a copy may stand for any tensor of its size, and one with no namesake for any that has none.
    """
    named = {
        name
        for key, each in state.items()
        if (name := words(key)) in tensors and getattr(each, "shape", None) == tensors[name].shape
    }
    dtypes, of_unnamed = collections.defaultdict(set), set()
    for name, tensor in tensors.items():
        if _is_unquantized(tensor):
            dtypes[tensor.numel()].add(tensor.dtype)
            of_unnamed.update([] if name in named else [tensor.dtype])
    for key in copies:
        if _is_unquantized(copy := state[key]):
            possible = dtypes[copy.numel()] | (set() if words(key) in named else of_unnamed)
            promote = sys.modules["torch"].promote_types
            state[key] = copy.to(functools.reduce(promote, possible, copy.dtype))


def _is_unquantized(tensor: Any) -> bool:
    return bool(tensor.is_floating_point() and tensor.itemsize > 1)


def _tie(state: Any, copies: list[Any], ties: Iterator[tuple[Words, Words]]) -> None:
    keys, copied = {words(key): key for key in state}, {*map(words, copies)}
    for first, other in ties:
        if other not in copied:
            first, other = other, first  # noqa: PLW2901
        if other in copied and first in keys:
            one, copy = state[keys[first]], state[keys[other]]
            if is_plain(local(one)) and _are_saved_alike(local(one), local(copy)):
                state[keys[other]] = one


def _are_saved_alike(one: Any, other: Any) -> bool:
    """A hook may give two forms of one tensor, as by a transpose."""
    if (one.shape, one.dtype) != (other.shape, other.dtype):
        return False
    return bool(bytes_of(one.contiguous()).equal(bytes_of(other.to(one.device).contiguous())))


def _ties(module: Any, tensors: dict[Words, Any]) -> Iterator[tuple[Words, Words]]:
    firsts: dict[Any, Words] = {}
    for name, tensor in tensors.items():
        if (first := firsts.setdefault(place_of(tensor), name)) != name:
            yield first, name
    names = {id(part): path for path, part in tree(module)}
    for unit in fsdp1_units(module):
        for tie in getattr(unit._flat_param, "_shared_param_infos", ()):
            first = words(f"{names[id(tie.prim_module)]}.{tie.prim_param_name}")
            yield first, words(f"{names[id(tie.module)]}.{tie.param_name}")
