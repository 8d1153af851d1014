"""The tensors that a PyTorch module has now. Nothing here runs its code, or a collective call."""

import sys
from collections.abc import Iterator
from typing import Any

from leasehold._arrays import is_tensor
from leasehold._shards import is_dtensor

_WRAPPERS = {"_checkpoint_wrapped_module", "_fsdp_wrapped_module", "_orig_mod", "module"}

Words = tuple[str, ...]


def tree(module: Any, path: str = "", above: Any = ()) -> Iterator[tuple[str, Any]]:
    """Unlike `named_modules`, it bears cycles and half-built modules."""
    yield path, module
    above = (*above, id(module))
    for name, child in [*vars(module).get("_modules", {}).items()]:
        if child is not None and id(child) not in above:
            yield from tree(child, f"{path}.{name}" if path else name, above)


def words(key: Any) -> Words:
    """A name, without what PyTorch's wrappers add to it."""
    return tuple(word for word in str(key).split(".") if word and word not in _WRAPPERS)


def members_of(module: Any) -> dict[str, Any]:
    return {**vars(module).get("_parameters", {}), **vars(module).get("_buffers", {})}


def tensors_of(module: Any) -> list[tuple[str, Any]]:
    """Not those of its children."""
    return [(name, each) for name, each in members_of(module).items() if is_plain(local(each))]


def by_name(root: Any) -> dict[Words, Any]:
    return {words(f"{path}.{name}"): t for path, part in tree(root) for name, t in tensors_of(part)}


def fsdp1_units(root: Any) -> list[Any]:
    fsdp = sys.modules.get("torch.distributed.fsdp")
    return (
        [m for _, m in tree(root) if isinstance(m, fsdp.FullyShardedDataParallel)] if fsdp else []
    )


def local(value: Any) -> Any:
    return value._local_tensor if is_dtensor(value) else value


def is_plain(value: Any) -> bool:
    """A dense tensor with memory. One of a subclass may have none of its own."""
    torch = sys.modules["torch"]
    if type(value) is not torch.Tensor and not (
        is_tensor(value)
        and type(value).__torch_dispatch__ is torch.Tensor.__torch_dispatch__
        and not torch.nn.parameter.is_lazy(value)
    ):
        return False
    is_dense = value.layout is torch.strided and not value.is_nested
    return is_dense and torch._C._has_storage(value) and value.numel() > 0


def storage_of(tensor: Any) -> Any:
    return local(tensor).untyped_storage()


def place_of(tensor: Any) -> Any:
    data = local(tensor)
    return data.device, data.data_ptr(), data.dtype, data.shape, data.stride()
