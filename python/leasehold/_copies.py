"""Notices a module's state dict whose tensors are copies, so that filling it would do nothing.

A true state dict shares each tensor, or its memory, with the module. One that nothing outside the
dict refers to was made for that dict: by the module, as with FSDP1 or a hook that casts, or by the
caller, as with `copy.deepcopy`. The tensors do not say which, so they are taken for the caller's
only if no module in the process could have made this dict.
"""

import collections
import gc
import itertools
import sys
import weakref
from collections.abc import Iterator
from typing import Any

from leasehold._arrays import is_tensor
from leasehold._errors import InvalidArgument
from leasehold._pairing import is_extra_state
from leasehold._shards import is_dtensor
from leasehold._signatures import plain_tensors

_FROZEN_AT_START = 10_000  # Python 3.12 has hundreds of such objects, and PyTorch far more.

_callers: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()  # Dicts, by id.


def refuse(value: Any) -> None:
    """Raises if `value` is such a dict, or has one of the tensors that FSDP1 marks as copies."""
    if not isinstance(value, dict) or "torch" not in sys.modules:
        return
    copies = [key for key in value if hasattr(value[key], "_has_been_cloned")]
    if hasattr(value, "_metadata"):  # Of `Module.state_dict`.
        copies = copies or _made_by_a_module(value)
    if copies:
        raise InvalidArgument(
            f"{copies[0]!r} in this state dict is a copy, as with FSDP1 or a hook that casts, so "
            "filling it would not change the model: pass into=model. To fill the copies and load "
            "them yourself, pass {name: tensor.detach() for name, tensor in state.items()}"
        )


def _made_by_a_module(state: dict[Any, Any]) -> list[Any]:
    if id(state) in _callers or not (copies := _unshared(state)):
        return []
    if _some_module_may_have_made(state, copies):
        gc.collect()  # The answer must not depend on when this last ran.
        if _some_module_may_have_made(state, copies):
            return copies
    _callers[id(state)] = state
    return []


def _some_module_may_have_made(state: Any, copies: list[Any]) -> bool:
    if gc.get_freeze_count() > _FROZEN_AT_START:  # Modules may be hidden.
        return True
    modules = _instances(sys.modules["torch"].nn.Module)
    suspects = {id(each) for each in modules if _may_copy(each)}
    paths = {*state._metadata}  # Of every module in the tree that made it.
    is_whole_copy = len(copies) == sum(_is_plain(key, state[key]) for key in state)
    if not (suspects and is_whole_copy and "" in paths):  # It may have several modules' entries.
        return bool(suspects)
    owners = {str(key).rpartition(".")[0] for key in copies}
    if not owners <= paths:
        return True
    trees = {id(m): dict(_tree(m, "", frozenset())) for m in modules}
    # A child's hook changes its parent's dict, and a parent may pass on a child's dict, changed.
    related = {i for tree in trees.values() if suspects & {*tree.values()} for i in tree.values()}
    names = (trees.get(each, {}).keys() for each in related)
    return any(each <= paths and each & owners for each in names)


def _tree(module: Any, path: str, above: frozenset[int]) -> Iterator[tuple[str, int]]:
    """Paths and ids. Unlike `named_modules`, it bears cycles and half-built modules."""
    yield path, id(module)
    above |= {id(module)}
    for name, child in [*vars(module).get("_modules", {}).items()]:
        if child is not None and id(child) not in above:
            yield from _tree(child, f"{path}.{name}" if path else name, above)


def _instances(cls: type) -> list[Any]:
    # No bytecode runs while all objects are held: another thread could not grow a tuple meanwhile.
    objects: list[Any] = []
    fill, empty = map(objects.extend, map(gc.get_objects, [None])), map(list.clear, [objects])
    found = itertools.compress(objects, map(cls.__subclasscheck__, map(type, objects)))
    return [*itertools.chain(fill, found, empty)][1:-1]


def _may_copy(module: Any) -> bool:
    base, own = sys.modules["torch"].nn.Module, vars(module)  # It may be half built.
    tensors = [each for name in ("_parameters", "_buffers") for each in own.get(name, {}).values()]
    return (
        bool(own.get("_state_dict_hooks"))
        or any(not (t is None or type(t) in plain_tensors() or is_dtensor(t)) for t in tensors)
        or any(
            name in own or getattr(type(module), name) is not getattr(base, name)
            for name in ("state_dict", "_save_to_state_dict")
        )
    )


def _unshared(state: dict[Any, Any]) -> list[Any]:
    # The counts vary with the versions of Python and PyTorch, so they are compared with these.
    torch = sys.modules["torch"]
    with torch.inference_mode(False):
        lone, view = {0: torch.empty(1, device="cpu")}, torch.empty(2, device="cpu")[1:]
    names = collections.Counter(map(id, state.values()))
    plain = [key for key in state if _is_plain(key, state[key])]
    own = [
        key
        for key in plain
        if _references(state, key) - names[id(state[key])] < _references(lone, 0)
        and _references_to_base(state[key]) <= _references_to_base(view)
    ]
    holders = {id(each): each for key in own for each in _holders(state[key])}
    inside = collections.Counter(map(_storage, holders.values()))
    alone = _users(_storage(lone[0]))
    data = {key: next(_holders(state[key])) for key in own}
    return [key for key in own if _users(at := _storage(data[key])) - inside[at] < alone]


def _is_plain(key: Any, value: Any) -> bool:
    if not is_tensor(value) or is_extra_state(key):
        return False
    torch = sys.modules["torch"]
    data = value._local_tensor if is_dtensor(value) else value
    return type(data) in plain_tensors() and data.layout == torch.strided and data.numel() > 0


def _holders(tensor: Any) -> Iterator[Any]:
    """The tensor that has its memory, and the one that it is a view of."""
    data = tensor._local_tensor if is_dtensor(tensor) else tensor
    yield data
    if data._base is not None:
        yield data._base


def _references(state: dict[Any, Any], key: Any) -> int:
    return sys.getrefcount(state[key])


def _references_to_base(tensor: Any) -> int:
    return 0 if tensor._base is None else sys.getrefcount(tensor._base)


def _storage(tensor: Any) -> int:
    return int(tensor.untyped_storage()._cdata)


def _users(storage: int) -> int:
    return int(sys.modules["torch"]._C._storage_Use_Count(storage))
