"""Gets an overwrite the room to go through in parts, before it changes any sample.

The nodes promise room to keys, or refuse at once. So the plan names each new row, on the nodes of
the row that it replaces. Where those lack room, it places a copy of the sample's rows, waiting if
it must, and names them on the nodes that took it. Copies are never recorded, and go before the
first part.
"""

from typing import Any

from leasehold._errors import Error, Full
from leasehold._native import _OverwriteRoom
from leasehold._samples import Namespace, Rows

Sized = list[tuple[str, int]]  # Keys.

_LONGEST_WAIT = 1.0  # For a copy of a row. Less room than that may do.
_LONGEST_ID = "0" * 8  # The parts' own puts may have longer ids.


class OverwritePlan:
    def __init__(
        self,
        namespace: Namespace,
        put: str,
        room: _OverwriteRoom,
        indexes: list[int],
        rows: dict[str, list[Any]],
    ) -> None:
        self._namespace = namespace
        self._put = put
        self._room = room
        self._indexes = indexes
        self._rows = rows
        self._copies: dict[int, dict[str, str]] = {}  # Their keys, by position and field.
        self.stored: list[str] = []  # The keys of all copies, whole or not.
        self.names: dict[str, list[str]] = {}  # By field, as of the last claim.

    def claim(self, old: Rows, wait: float | None) -> bool:
        """False if it has gained room and should be repeated. Otherwise it may raise `Full`.

        `wait` is None unless it is this put's turn, and so it may hold more room.
        """
        self.names = {field: self._names_of(field, old) for field in self._rows}
        sizes, under = self._sizes_of(old), f"{self._namespace.prefix}{self._put}{_LONGEST_ID}/"
        copies = [row for at, keys in self._copies.items() for row in self._sized(at, keys)]
        steps: list[tuple[Sized, Sized]] = [([], copies)]
        for at, index in enumerate(self._indexes):
            keys = {field: under + names[at] for field, names in self.names.items()}
            steps.append((self._sized(at, keys), sizes.get(index, [])))
        lacking = self._room.claim(steps) - 1
        if lacking == len(self._indexes):
            return True
        spare = next((at for at in range(lacking, -1, -1) if at not in self._copies), None)
        if wait is None or spare is None:
            raise Full("no room to overwrite the samples, even one at a time")
        self._copy(spare, min(wait, _LONGEST_WAIT))
        return False

    def _names_of(self, field: str, old: Rows) -> list[str]:
        number, names = [*self._rows].index(field), []
        for at, index in enumerate(self._indexes):
            copy = {
                f: k.removeprefix(self._namespace.prefix)
                for f, k in self._copies.get(at, {}).items()
            }
            places = copy or old.get(index, {})
            beside = places.get(field) or next(iter(places.values()), "")
            names.append(f"{index}/{number}{self._namespace.tag_of(index, beside)}")
        return names

    def _copy(self, at: int, wait: float) -> None:
        outcomes = self._namespace.place_now(
            f"{self._put}/{self._indexes[at]}", [own[at] for own in self._rows.values()], wait
        )
        keys = [each for each in outcomes if not isinstance(each, Error)]
        self.stored += keys
        if error := next((each for each in outcomes if isinstance(each, Error)), None):
            self._namespace.remove(keys)
            raise error
        self._copies[at] = dict(zip(self._rows, keys, strict=True))

    def _sized(self, at: int, keys: dict[str, str]) -> Sized:
        return [(key, sum(map(len, self._rows[field][at]))) for field, key in keys.items()]

    def _sizes_of(self, old: Rows) -> dict[int, Sized]:
        """By sample."""
        keys, sizes = self._namespace.keys(old), dict[int, Sized]()
        indexes = (index for index, own in old.items() for _ in own)
        for index, key, size in zip(indexes, keys, self._namespace.sizes(keys), strict=True):
            if size is not None:
                sizes.setdefault(index, []).append((key, size))
        return sizes
