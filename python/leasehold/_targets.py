"""The caller's arrays that a fetch fills in place."""

import contextlib
import sys
from collections.abc import Hashable
from typing import Any, NamedTuple

import numpy as np

from leasehold import (
    _arrays,
    _copies,
    _fsdp2,
    _gpus,
    _module_state,
    _modules,
    _own_loads,
    _shards,
    _signatures,
)
from leasehold._arrays import Raw, Spec, is_tensor
from leasehold._errors import InvalidArgument, Unavailable
from leasehold._overlaps import Footprint
from leasehold._pairing import is_extra_state
from leasehold._shards import Box, Local
from leasehold._tree import Layout, Path
from leasehold._weight_index import name


class Target(NamedTuple):
    spec: Spec  # Of the whole array.
    box: Box
    is_raw: bool = True  # Its bytes can be written in C order, on the host or on `gpu`.
    identity: Hashable = None
    footprint: Footprint | None = None  # None if it has nothing to fill.
    gpu: Any = None

    @classmethod
    def of(cls, path: Path, part: Local) -> "Target":
        _, data, spec, box = part
        if spec.kind not in ("numpy", "torch") or box.elements == 0:
            return cls(spec, box, is_raw=False)
        if spec.kind == "numpy" and not data.flags.writeable:
            raise InvalidArgument(f"{[*path]} is read-only")
        is_raw, footprint = _gpus.is_in_reach(data), Footprint.of(data)
        if not is_raw and footprint.overlaps_itself():
            raise InvalidArgument(f"the elements of {[*path]} share memory, as if expanded")
        return cls(spec, box, is_raw, part.identity, footprint, _gpus.of(data))


class Form:
    """All that a fetch must know of some targets to plan. It keeps none of them alive."""

    def __init__(self, layout: Layout, parts: dict[Path, Local], loaded: frozenset[str]) -> None:
        """Raises unless each element of each array has writable memory of its own."""
        self.layout = layout
        self.loaded = loaded  # The keys of a module's state that are read anew, for it to load.
        self.arrays = [Target.of(path, part) for path, part in parts.items()]


class Targets:
    """Describing thousands takes longer than filling them, so the last few forms are kept."""

    def __init__(self, state: Any, *, is_of_module: bool, apart: Any = ()) -> None:
        """A module's entries, or parts of them, are filled in those of `apart` if it has them."""
        loaded: frozenset[str] = frozenset()
        if is_of_module:
            loaded = frozenset(k for k in state if is_extra_state(k) or not is_tensor(state[k]))
            state = {key: value for key, value in state.items() if key not in loaded}
            state.update(apart)
        if signed := _signatures.sign(state):
            self.given, self.data = signed.given, signed.data
            self.form = _recent.get(
                (loaded, signed.signature), lambda: Form(*_shards.split(state, exact=False), loaded)
            )
        else:
            layout, parts = _shards.split(state, exact=False)
            self.given = [each.given for each in parts.values()]
            self.data = [each.data for each in parts.values()]
            self.form = Form(layout, parts, loaded)

    def note_change(self) -> None:
        """Tells autograd, which cannot see a write through a buffer, so that a backward raises."""
        if torch := sys.modules.get("torch"):
            wrappers = (
                one for one, part in zip(self.given, self.data, strict=True) if one is not part
            )
            tensors = [each for each in (*self.data, *wrappers) if isinstance(each, torch.Tensor)]
            torch.autograd.graph.increment_version([t for t in tensors if not t.is_inference()])


class Into:
    """What a fetch was given. It is not looked at until `targets` is called."""

    def __init__(self, given: Any, *, is_staging: bool) -> None:
        self._is_staging = is_staging
        self.given = self.state = given
        self._targets: Targets | None = None
        self._widened: set[Any] = set()
        self._apart: dict[Any, Any] = {}
        self._published: Layout | None = None
        self._places: list[Any] = []  # Of a module's tensors, when its state dict was taken.

    def targets(self) -> Targets | None:
        """As they were at the last look."""
        return self._targets or self.look()

    def look(self) -> Targets | None:
        """As they are now. The caller may have run or moved its model since the last look."""
        if is_module(self.given):
            if self._targets is None or self._places != _module_state.places(self.given):
                self.state, self._widened = _module_state.take(self.given)
                self._places = _module_state.places(self.given)
                self._set_apart()
        elif self.given is not None:
            targets, self._targets = Targets(self.state, is_of_module=False), None
            _fsdp2.reshard_owners(targets.data)
            if not self._is_staging:
                _copies.refuse(self.state, targets.data)
            self._targets = targets
        return self._targets

    def expect(self, published: Layout) -> None:
        """The targets that are a module's copies take that set's dtypes."""
        self._published = published
        if self._apart and not _own_loads.are_as_published(self._apart, published):
            self._set_apart()

    def _set_apart(self) -> None:
        self._targets, self._apart = None, {}  # The new copies need their memory.
        self._apart = _own_loads.set_apart(self.given, self.state, self._published)
        self._targets = Targets(self.state, is_of_module=True, apart=self._apart)

    def to_load(self, fetched: Any) -> dict[str, Any]:
        return {key: fetched[key] for key in self.state} if is_module(self.given) else {}

    def load(self, fetched: Any, published: Layout) -> None:
        if not is_module(self.given):
            return
        self.state.update(self.to_load(fetched))
        _module_state.narrow(self.state, self._widened, published)
        tensors = (*self.given.parameters(), *self.given.buffers())
        was_made_in_mode = any(each.is_inference() for each in tensors)
        mode = sys.modules["torch"].inference_mode
        try:
            with mode() if was_made_in_mode else contextlib.nullcontext():
                _module_state.load(self.given, self.state)
        except Exception as error:
            raise Unavailable(f"the module's load_state_dict ended part way: {error!r}") from error


_recent = _signatures.Recent[Form]()


def may_be_distributed(state: Any, *, has_group: bool) -> bool:
    """Whether it may say which ranks fetch together, or take a collective call to look at."""
    if has_group and not is_module(state):
        return False
    if not ({"torch.distributed.tensor", "torch.distributed.fsdp"} & sys.modules.keys()):
        return False
    if not sys.modules["torch.distributed"].is_initialized():
        return False
    return not (
        isinstance(state, dict) and {*map(type, state.values())} <= _signatures.plain_tensors()
    )


def is_module(value: object) -> bool:
    torch = sys.modules.get("torch")
    return torch is not None and isinstance(value, torch.nn.Module)


def sharding_groups(value: Any) -> list[Any]:
    """The process groups over which FSDP1 shards a module. Its state dict does not show them."""
    return [each.process_group for each in _modules.fsdp1_units(value)] if is_module(value) else []


def bytes_once_assigned(target: Any, source: Any) -> Raw:
    """What the memory of `target` would hold, in C order."""
    if not is_tensor(target):
        return _arrays.to_raw(source.astype(target.dtype, copy=False))
    cast = source.to(target.dtype)
    cast = cast.conj() if target.is_conj() else cast
    return _arrays.to_raw(-cast if target.is_neg() else cast)


def check_match(target: Spec, published: Spec, path: Path) -> None:
    alike = target.kind == published.kind and target.shape == published.shape
    if not alike or (target.dtype != published.dtype and not _can_cast(published, target)):
        raise InvalidArgument(f"{[*path]} was published as {name(published)}, not {name(target)}")


def _can_cast(source: Spec, target: Spec) -> bool:
    """Tensors are cast as by `load_state_dict`, and NumPy's arrays as by `copyto`."""
    if 0 in (source.size, target.size):
        return True
    one, other = (
        _arrays.from_raw(spec._replace(shape=[1], size=size), np.zeros(size, np.uint8))
        for spec, size in ((each, _shards.item_size(each)) for each in (source, target))
    )
    try:
        other.copy_(one) if is_tensor(other) else np.copyto(other, one)
    except (RuntimeError, TypeError):
        return False
    return True
