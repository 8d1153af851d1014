"""What the checker knows of a run beside its calls: the nodes' options and the faults."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from .partitions import partition_of
from .record import Fault, Op, Outage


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

    def loses_nothing(self, start: float, end: float) -> bool:
        return all(f.harmless for f in self.during(start, end))

    def ended_cleanly(self, op: Op) -> bool:
        """Whether the process that made the call lived to send all its releases."""
        return not any(op.slot in f.crashed and op.start <= f.end for f in self.faults)

    def excuses_failure(self, op: Op) -> bool:
        for fault in self.during(op.start, op.end):
            whole = [] if fault.harmless else [Outage(fault.start, fault.end)]
            for outage in whole if fault.outages is None else fault.outages:
                if self._meets(op, outage):
                    return True
        return False

    def _meets(self, op: Op, outage: Outage) -> bool:
        if op.end < outage.start - self.uncertainty or op.start > outage.end + self.uncertainty:
            return False
        if outage.partitions is None or op.host in outage.client_hosts:
            return True
        if op.kind == "sweep" or op.spread:
            return bool(outage.partitions)
        return partition_of(op.key) in outage.partitions
