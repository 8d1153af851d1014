"""The client of Leasehold, a cache cluster for rollouts and model weights.

See also `leasehold.tensors`, `leasehold.weights`, `leasehold.aio` and `leasehold.transfer_queue`.
"""

import json as _json  # noqa: F401  The binding uses it, and must import nothing during a call.

from leasehold import _exit, _imports  # noqa: F401
from leasehold._batch import Batch, Share
from leasehold._errors import Error, Full, InvalidArgument, LeaseInvalid, Unauthorized, Unavailable
from leasehold._listing import ObjectInfo, Page, PartialListing
from leasehold._native import Arrivals, Client, Lease, View, __version__
from leasehold._queue import Queue, Reservation

__all__ = [
    "Arrivals",
    "Batch",
    "Client",
    "Error",
    "Full",
    "InvalidArgument",
    "Lease",
    "LeaseInvalid",
    "ObjectInfo",
    "Page",
    "PartialListing",
    "Queue",
    "Reservation",
    "Share",
    "Unauthorized",
    "Unavailable",
    "View",
    "__version__",
]

# Tracebacks and pickles then use the public names.
_CLASSES = (
    Client,
    Lease,
    View,
    Arrivals,
    ObjectInfo,
    Page,
    PartialListing,
    Queue,
    Batch,
    Share,
    Reservation,
    Error,
)
for _class in (*_CLASSES, *Error.__subclasses__()):
    _class.__module__ = __name__

_exit.prepare()
