"""Exchanges between the ranks of PyTorch's process groups."""

import sys
from collections.abc import Callable
from typing import Any


def all_gather_over(groups: list[Any]) -> Callable[[Any], list[Any]]:
    """Gives each rank the values of all, gathered over one group after another."""

    def gather(value: Any) -> list[Any]:
        values = [value]
        for each in dict.fromkeys(groups):
            gathered: list[Any] = [None] * each.size()
            sys.modules["torch"].distributed.all_gather_object(gathered, values, group=each)
            values = [item for items in gathered for item in items]
        return values

    return gather
