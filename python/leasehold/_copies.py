"""Notices a module's state dict whose tensors are copies, so that filling it would do nothing.

A true state dict shares each tensor, or its memory, with the module. One that nothing outside the
dict refers to was made for that dict, as by FSDP1 or a hook that casts.
"""

import collections
import sys
from collections.abc import Iterator
from typing import Any

from leasehold._arrays import is_tensor
from leasehold._errors import InvalidArgument
from leasehold._pairing import is_extra_state
from leasehold._shards import is_dtensor


def refuse(value: Any) -> None:
    """Raises if `value` is such a dict, or has one of the tensors that FSDP1 marks as copies."""
    if not isinstance(value, dict) or "torch" not in sys.modules:
        return
    copies = [key for key in value if hasattr(value[key], "_has_been_cloned")]
    if hasattr(value, "_metadata"):  # Of `Module.state_dict`.
        copies += _unshared(value)
    if copies:
        raise InvalidArgument(
            f"{copies[0]!r} in this state dict is a copy, as with FSDP1 or a hook that casts, so "
            "filling it would not change the model: pass into=model. To fill the copies and load "
            "them yourself, pass {name: tensor.detach() for name, tensor in state.items()}"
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
    copies = [k for k in own if _users(at := _storage(data[k])) - inside[at] < alone]
    # `copy.deepcopy` and `torch.load` make buffers for the caller, and set every one in place.
    set_in_place = sum(not data[key].is_inference() and data[key]._version > 0 for key in copies)
    return [] if set_in_place == len(plain) else copies


def _is_plain(key: Any, value: Any) -> bool:
    if not is_tensor(value) or is_extra_state(key):
        return False
    torch = sys.modules["torch"]
    data = value._local_tensor if is_dtensor(value) else value
    return type(data) is torch.Tensor and data.layout == torch.strided and data.numel() > 0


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
