"""Refuses a tensor that stands for a model's but has other memory: filling it would do nothing.

Each storage is looked for once among the live modules, since that takes a search of the heap. One
that no module holds is a stray: the caller's buffer, or a copy that a model gave. The tensor does
not say which, so it is filled only if no live module could have given it. The journal's
weights-fetch-into.md has each rule's reason.
"""

import collections
import functools
import gc
import itertools
import sys
import weakref
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

from leasehold import _codecs
from leasehold._arrays import is_tensor
from leasehold._errors import InvalidArgument
from leasehold._modules import (
    by_name,
    is_plain,
    local,
    members_of,
    storage_of,
    tensors_of,
    tree,
    words,
)
from leasehold._pairing import is_extra_state
from leasehold._shards import Shard, is_dtensor
from leasehold._signatures import plain_tensors

_FROZEN_AT_START = 10_000  # Python 3.12 has hundreds of such objects, and PyTorch far more.
# PyTorch 2.5 has it in the second.
_FSDP2 = "torch.distributed.fsdp._fully_shard", "torch.distributed._composable.fsdp"


class _Slot(NamedTuple):
    """Where a module had a storage."""

    module: weakref.ref[Any]
    name: str

    def has(self, storage: Any) -> bool:
        if (module := self.module()) is None:
            return False
        for members in (module._parameters, module._buffers):
            if self.name in members:
                return (tensor := members[self.name]) is not None and storage_of(tensor) is storage
        return False


# The storages that were accepted. The caller's own have no slot.
_accepted: weakref.WeakKeyDictionary[Any, _Slot | None] = weakref.WeakKeyDictionary()


def refuse(state: Any, arrays: list[Any]) -> None:
    """Raises if `state`, whose local arrays are `arrays`, may have a copy that a model gave."""
    if "torch" not in sys.modules or all(map(_is_accepted, arrays)):
        return
    if _search(state, arrays):
        gc.collect()  # The answer must not depend on when this last ran.
        if copies := _search(state, arrays):
            raise InvalidArgument(
                f"{copies[0]!r} in this state dict is a copy, as with a hook that casts, FSDP1, "
                "or a model that has moved since. Filling it would not change the model: pass "
                "into=model. If these are buffers that you load yourself, pass staging=True"
            )


def _is_accepted(array: Any) -> bool:
    if not is_plain(array):
        return True
    if (storage := array.untyped_storage()) not in _accepted:
        return False
    return (slot := _accepted[storage]) is None or slot.has(storage)


def _search(state: Any, arrays: list[Any]) -> list[Any]:
    """The keys of some copies. If there are none, the state's storages are accepted."""
    models = _Models(arrays)
    found: dict[Any, _Slot | None] = {}
    for container, entries in _groups(state):
        strays = {k: v for k, v in entries.items() if storage_of(v) not in models.slots}
        if strays and (copies := models.copies_among(strays, entries, container)):
            return copies
        found |= {at: models.slots.get(at) for at in map(storage_of, entries.values())}
    _accepted.update(found)
    return []


def _groups(value: Any) -> Iterator[tuple[Any, dict[Any, Any]]]:
    """Each container, with its tensors by name or else by position."""
    value = _unwrapped(value)
    if isinstance(value, Mapping):
        items = {key: each for key, each in value.items() if not is_extra_state(key)}
    elif isinstance(value, list | tuple):
        items = {}
        for position, each in enumerate(value):
            is_pair = isinstance(each, list | tuple) and len(each) == 2 and type(each[0]) is str
            items.update([each if is_pair and each[0] not in items else (position, each)])
        items = {key: each for key, each in items.items() if not is_extra_state(key)}
    else:
        items = {0: value}
    items = {key: each.data if isinstance(each, Shard) else each for key, each in items.items()}
    yield value, {key: each for key, each in items.items() if is_plain(local(each))}
    for each in map(_unwrapped, items.values()):
        if isinstance(each, Mapping | list | tuple):
            yield from _groups(each)


def _unwrapped(value: Any) -> Any:
    """What a fetch takes for the content of a TensorDict, a dataclass or the like."""
    if isinstance(value, dict | list | tuple) or is_tensor(value) or _codecs.is_plain_array(value):
        return value
    return reduced[1] if (reduced := _codecs.reduce(value)) else value


class _Models:
    """The modules that are alive now."""

    def __init__(self, arrays: list[Any]) -> None:
        self._arrays = [*filter(is_plain, arrays)]  # The fetch's own views.
        self._modules = _instances(sys.modules["torch"].nn.Module)
        self._may_be_hidden = gc.get_freeze_count() > _FROZEN_AT_START
        self.slots = {
            storage_of(tensor): _Slot(weakref.ref(module), name)
            for module in self._modules
            for name, tensor in tensors_of(module)
        }
        self._gathered: set[Any] = set()
        for fsdp in filter(None, (sys.modules.get(f"{each}._fsdp_param") for each in _FSDP2)):
            for parameter in _instances(fsdp.FSDPParam):
                self._note_shard(parameter._module_info, vars(parameter).get("sharded_param"))

    def _note_shard(self, place: Any, shard: Any) -> None:
        """After a forward, a module of FSDP2 may have a gathered copy in its shard's place."""
        if not is_plain(local(shard)):
            return
        shown = dict(tensors_of(place.module)).get(place.param_name, shard)
        if storage_of(shown) is not storage_of(shard):
            self._gathered.add(storage_of(shown))
            self.slots.pop(storage_of(shown), None)
            self.slots[storage_of(shard)] = _Slot(weakref.ref(place.module), place.param_name)

    def copies_among(
        self, strays: dict[Any, Any], entries: dict[Any, Any], container: Any
    ) -> list[Any]:
        return (
            [key for key, each in strays.items() if hasattr(each, "_has_been_cloned")]  # By FSDP1.
            or [key for key, each in strays.items() if storage_of(each) in self._gathered]
            or self._left_behind(strays)
            or [key for key, each in strays.items() if (words(key), each.numel()) in self._saved]
            or self._given_whole(strays, entries, container)
            or self._replaced(strays, entries, container)
        )

    def _replaced(
        self, strays: dict[Any, Any], entries: dict[Any, Any], container: Any
    ) -> list[Any]:
        """Those in whose place a model has another tensor, as for a buffer that has moved."""
        is_state_dict, is_mixed = hasattr(container, "_metadata"), len(strays) < len(entries)
        names = {key: words(key) for key in entries}
        for tensors in self._named if is_state_dict or is_mixed else ():
            if not all(name in tensors for name in names.values()):
                continue
            now = {key: tensors[name] for key, name in names.items()}
            if all(
                now[key].shape == each.shape and (is_mixed or not _would_show_a_move(now[key]))
                if key in strays
                else storage_of(now[key]) is storage_of(each)
                for key, each in entries.items()
            ):
                moved = [
                    k
                    for k, t in strays.items()
                    if (t.dtype, t.device) != (now[k].dtype, now[k].device)
                ]
                if moved or (is_state_dict and is_mixed):
                    return moved or [*strays]
        return []

    @functools.cached_property
    def _named(self) -> list[dict[Any, Any]]:
        return [*map(by_name, self._modules)]

    def _left_behind(self, strays: dict[Any, Any]) -> list[Any]:
        """Those whose model has since moved, as by `model.half()`."""
        slots = {key: _accepted.get(storage_of(each)) for key, each in strays.items()}
        if seen := [key for key, slot in slots.items() if slot and slot.module() is not None]:
            return seen
        # A parameter keeps its version counter when it moves, and its detached tensors share that.
        counted = self._by_shape_and_version
        for key, each in strays.items():
            if not each.is_inference() and (alike := counted.get((each.shape, each._version))):
                with sys.modules["torch"].autograd._unsafe_preserve_version_counter(each):
                    sys.modules["torch"].autograd.graph.increment_version(each)
                    if any(other._version == each._version for other in alike):
                        return [key]
        return []

    @functools.cached_property
    def _by_shape_and_version(self) -> dict[Any, list[Any]]:
        counted: dict[Any, list[Any]] = collections.defaultdict(list)
        for tensor in (t for module in self._modules for _, t in tensors_of(module)):
            if not tensor.is_inference():
                counted[tensor.shape, tensor._version].append(tensor)
        return counted

    @functools.cached_property
    def _saved(self) -> set[tuple[tuple[str, ...], int]]:
        """The name and size of each tensor that is saved by its model's own code."""
        saving = filter(_has_own_saving, self._modules)
        saved = {id(part) for module in saving for _, part in tree(module)}
        return {
            (words(f"{path}.{name}"), tensor.numel())
            for root in (self._modules if saved else ())
            for path, part in tree(root)
            if id(part) in saved
            for name, tensor in tensors_of(part)
        }

    @functools.cached_property
    def _dict_makers(self) -> list[Any]:
        return [*filter(_may_make_its_own_dict, self._modules)]

    @functools.cached_property
    def _has_fsdp1(self) -> bool:
        fsdp = sys.modules.get("torch.distributed.fsdp")
        return any(fsdp and isinstance(m, fsdp.FullyShardedDataParallel) for m in self._modules)

    def _given_whole(
        self, strays: dict[Any, Any], entries: dict[Any, Any], container: Any
    ) -> list[Any]:
        """Those that share memory with nothing, if a module could have made their very dict."""
        if not isinstance(container, Mapping) or not (copies := _unshared(strays, self._arrays)):
            return []
        if hasattr(container, "_metadata"):  # Of `Module.state_dict`.
            return copies if self._may_have_made(container._metadata, copies, entries) else []
        for module in self._dict_makers:
            own = [tensor for _, part in tree(module) for _, tensor in tensors_of(part)]
            is_mixed = {*map(storage_of, own)} & {*map(storage_of, entries.values())}
            if is_mixed or {strays[key].numel() for key in copies} <= {t.numel() for t in own}:
                return copies
        if self._has_fsdp1:
            return [key for key in copies if is_dtensor(strays[key])]  # Its shards have no mark.
        return []

    def _may_have_made(self, metadata: Any, copies: list[Any], entries: dict[Any, Any]) -> bool:
        if self._may_be_hidden:  # A parameter that is hidden too came by `keep_vars`.
            parameter = sys.modules["torch"].nn.Parameter
            given = {id(each) for each in entries.values() if isinstance(each, parameter)}
            return given <= {*map(id, _instances(parameter))}
        suspects = {id(each) for each in self._modules if _may_copy(each)}
        if any(_moves_unseen(entries[key]) for key in copies):
            suspects |= {id(m) for m in self._modules for _, t in tensors_of(m) if _moves_unseen(t)}
        paths = {*metadata}  # Of every module in the tree that made it.
        owners = {str(key).rpartition(".")[0] for key in copies}
        if not (suspects and len(copies) == len(entries) and "" in paths and owners <= paths):
            return bool(suspects)  # It may have several modules' entries.
        trees = {id(m): {path: id(part) for path, part in tree(m)} for m in self._modules}
        # A child's hook changes its parent's dict, and a parent may pass on a child's, changed.
        members = [{*each.values()} for each in trees.values()]
        related = {i for each in members if suspects & each for i in each}
        names = (trees.get(each, {}).keys() for each in related)
        return any(each <= paths and each & owners for each in names)


def _instances(cls: type) -> list[Any]:
    # No bytecode runs while all objects are held: another thread could not grow a tuple meanwhile.
    objects: list[Any] = []
    fill, empty = map(objects.extend, map(gc.get_objects, [None])), map(list.clear, [objects])
    found = itertools.compress(objects, map(cls.__subclasscheck__, map(type, objects)))
    return [*itertools.chain(fill, found, empty)][1:-1]


def _own_hooks(module: Any) -> list[Any]:
    """Those of PyTorch's wrappers only rename, but for FSDP1's, whose copies can be told."""
    hooks = [*vars(module).get("_state_dict_hooks", {}).values()]
    return [hook for hook in hooks if not _home(hook).startswith("torch.")]


def _home(hook: Any) -> str:
    return getattr(getattr(hook, "func", hook), "__module__", None) or ""


def _had_hooks(module: Any) -> bool:
    """A dict keeps its table when its last item is removed."""
    hooks = vars(module).get("_state_dict_hooks")
    return hooks is not None and not hooks and sys.getsizeof(hooks) > sys.getsizeof(type(hooks)())


def _overrides(module: Any, name: str) -> bool:
    base = sys.modules["torch"].nn.Module
    return name in vars(module) or getattr(type(module), name) is not getattr(base, name)


def _may_make_its_own_dict(module: Any) -> bool:
    """A hook that was registered through the public method cannot return one."""
    is_public = (getattr(hook, "_from_public_api", False) for hook in _own_hooks(module))
    return _overrides(module, "state_dict") or not all(is_public)


def _has_own_saving(module: Any) -> bool:
    overridden = _overrides(module, "state_dict") or _overrides(module, "_save_to_state_dict")
    return overridden or bool(_own_hooks(module)) or _had_hooks(module)


def _may_copy(module: Any) -> bool:
    kinds = {type(local(each)) for each in members_of(module).values() if each is not None}
    has_hooks = bool(vars(module).get("_state_dict_hooks"))
    return has_hooks or _has_own_saving(module) or not kinds <= plain_tensors()


def _would_show_a_move(tensor: Any) -> bool:
    """A parameter does, by its version counter, unless PyTorch is set to replace it."""
    torch = sys.modules["torch"]
    return isinstance(tensor, torch.nn.Parameter) and not (
        torch.__future__.get_swap_module_params_on_conversion()
        or torch.__future__.get_overwrite_module_params_on_conversion()
    )


def _moves_unseen(tensor: Any) -> bool:
    """Whether it keeps no version counter when its module moves."""
    return is_dtensor(tensor) or bool(tensor.is_inference())


def _unshared(tensors: dict[Any, Any], views: list[Any]) -> list[Any]:
    """The keys of those whose memory no other tensor has, such as a module's plain attribute."""
    torch = sys.modules["torch"]
    data = [*map(local, tensors.values()), *views]
    holders = {id(each): each for each in [*data, *(t._base for t in data if t._base is not None)]}
    inside = collections.Counter(map(storage_of, holders.values()))
    lone = torch.empty(1, device="cpu")  # The count varies with the version of PyTorch.
    users = {at: torch._C._storage_Use_Count(at._cdata) for at in [*inside, storage_of(lone)]}
    alone = users[storage_of(lone)]
    return [k for k, t in tensors.items() if users[storage_of(t)] - inside[storage_of(t)] < alone]
