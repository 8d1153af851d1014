"""Has FSDP2 drop what it has gathered, which it would go on using after its shards were filled."""

import sys
from collections.abc import Callable, Iterator
from typing import Any

from leasehold._arrays import is_tensor


def reshard_module(module: Any) -> None:
    """Every unit that has a parameter of that module, also one that is only tied to it."""
    parts = {*map(id, module.modules())}

    def is_in_module(parameter: Any) -> bool:
        place = parameter._module_info
        return not parts.isdisjoint(map(id, [place.module, *place.shared_modules]))

    _reshard(is_in_module)


def reshard_owners(arrays: list[Any]) -> None:
    """Every unit that has one of these as a shard, also an empty one."""
    if any(_gathered_units()):
        storages = {each.untyped_storage() for each in arrays if is_tensor(each)}
        _reshard(lambda each: each.sharded_param._local_tensor.untyped_storage() in storages)


def _reshard(is_filled: Callable[[Any], bool]) -> None:
    for unit in _gathered_units():
        if any(map(is_filled, unit.fsdp_params)):
            unit.wait_for_unshard()
            unit._to_sharded()


def _gathered_units() -> Iterator[Any]:
    composable = sys.modules.get("torch.distributed._composable_state")
    for module in [*composable._module_state_mapping] if composable else ():
        if hasattr(type(module), "_get_fsdp_state"):
            state = module._get_fsdp_state()
            # A module has at most one in older versions of PyTorch.
            units = vars(state).get("_fsdp_param_groups") or [state._fsdp_param_group]
            yield from (u for u in units if u and (u._all_gather_result or not u.is_sharded))
