"""What the checker knows of a run beside its calls: the nodes' options and the faults."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from .record import Fault


@dataclass(frozen=True)
class Setting:
    lease_ttl: float
    skew: float
    uncertainty: float  # The most by which two machines' stamps of one instant differ.
    faults: Sequence[Fault] = ()

    def during(self, start: float, end: float) -> Iterator[Fault]:
        """The faults that may have been in force, or not yet healed, between these times."""
        for fault in self.faults:
            if fault.start - self.uncertainty <= end and start <= fault.healed + self.uncertainty:
                yield fault

    def calm(self, start: float, end: float) -> bool:
        return all(fault.harmless for fault in self.during(start, end))
