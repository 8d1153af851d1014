"""P1 and P5: when a read under a lease must succeed, and when it must fail.

The lease's time is worked out from the recorded calls, not taken from the client library.
"""

from collections.abc import Iterator

from .record import Op
from .setting import Setting

# The part of a lease's end in which a read may go either way.
_EDGE_SECONDS = 0.01
# How long a view has to open, after which it must keep its lease alive by itself.
_OPENING_SECONDS = 1.0


def broken_lease_rules(op: Op, setting: Setting) -> Iterator[tuple[str, str]]:
    """The promise and the complaint for each rule that a read, view or renew breaks."""
    node = op.node.rpartition(":")[0]
    faults = list(setting.during(op.asked, op.end))
    if op.status == "ok":
        if op.released:
            yield "P1", "a released lease still worked"
        # A view renews its own lease, so it has no fixed end.
        if op.kind != "view" and op.start > op.granted + setting.lease_ttl + setting.skew:
            yield "P3", "a lease still worked after its TTL and the skew bound"
        for fault in setting.during(min(op.asked, op.first_granted), op.end):
            before, after = fault.start - setting.uncertainty, fault.landed + setting.uncertainty
            if node in fault.killed and op.first_granted < before and after < op.start:
                yield "P5", "a lease still worked after its node had ended"
    elif op.status != "pending" and not op.released:
        renews_itself = op.kind == "view" and setting.calm(op.asked, op.end)
        needed_until = op.start + _OPENING_SECONDS if renews_itself else op.end
        if min(needed_until, op.end) > op.asked + setting.lease_ttl - _EDGE_SECONDS:
            return
        if op.status == "torn":
            if not any(node in fault.erased for fault in faults):
                yield "P1", "the bytes of an unexpired view changed"
        elif not any(node in f.killed or {node, op.host} & set(f.silenced) for f in faults):
            yield "P1", "an unexpired lease failed though its node was up and in reach"
