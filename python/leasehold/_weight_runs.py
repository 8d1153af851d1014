"""Tells the ranks of one run of a trainer from those of any other, which the cluster cannot do.

Ranks that name no run take an id from their process group's store, but only if rank 0 hosts it and
no more processes have ever joined it than the group has. They are then the very ones that rank 0
waited for. A survivor cannot reach a later run's store, and a replacement is one too many.
"""

import hashlib
import os
import secrets
import socket
import struct
import sys
import weakref
from typing import Any

from leasehold._errors import InvalidArgument, Unavailable

# A TCPStore counts those who join under a key that its clients cannot name. In its protocol, this
# is a greeting, and a request to add 0 to that key.
_ASK_FOR_JOINS = struct.pack("=BIBQ5sq", 0, 0x3C85F7CE, 4, 5, b"init/", 0)
_JOINS = struct.Struct("=q")

_of_groups: "weakref.WeakKeyDictionary[Any, str]" = weakref.WeakKeyDictionary()


def identify(run: str | None, world_size: int, mesh_ranks: list[int], timeout: float) -> str:
    """Replicas that are on meshes of their own publish apart."""
    if run is not None and not (isinstance(run, str) and run):
        raise InvalidArgument(f"run must be a string that is not empty, not {run!r}")
    replica = mesh_ranks if len(mesh_ranks) == world_size else []
    dist = sys.modules.get("torch.distributed")
    has_group = dist is not None and dist.is_available() and dist.is_initialized()
    # A group that is twice as large could hold two trainers, as it does with replicas.
    is_alone = dist and has_group and world_size <= dist.get_world_size() < 2 * world_size
    if run is None and world_size > 1:
        if not is_alone and not (has_group and replica):
            raise _needs_run("have no PyTorch process group or mesh to themselves")
        run = _of_default_group(dist, timeout)
    return hashlib.sha256(ascii([run, [] if is_alone else replica]).encode()).hexdigest()[:16]


def _of_default_group(dist: Any, timeout: float) -> str:
    """A collective would hang if a rank missed the step, or another thread were using the group."""
    if dist.group.WORLD not in _of_groups:
        store = dist.distributed_c10d._get_default_store()
        while isinstance(store, dist.PrefixStore):
            store = store.underlying_store
        try:
            _check_is_of_one_run(dist, store, timeout)
            first = store.compare_set("leasehold/weights/run", "", secrets.token_hex(16))
        except (RuntimeError, OSError) as error:
            raise Unavailable(f"the process group's store did not answer: {error}") from error
        _of_groups[dist.group.WORLD] = first.decode()
    return _of_groups[dist.group.WORLD]


def _check_is_of_one_run(dist: Any, store: Any, timeout: float) -> None:
    leads, size = dist.get_rank() == 0, dist.get_world_size()
    if (
        not isinstance(store, dist.TCPStore)
        or os.environ.get("TORCHELASTIC_USE_AGENT_STORE") == "True"
        or (leads and "server=TCPServer" not in repr(store))
    ):
        raise _needs_run("have a store that may outlast them, such as torchrun's or a file")
    # Only rank 0 has waited for all to join.
    if not (size if leads else 1) <= (joins := _count_joins(store, timeout)) <= size:
        raise _needs_run(f"are of a group of {size}, whose store has counted {joins} joins")


def _count_joins(store: Any, timeout: float) -> int:
    """Gives 0 if the store does not understand the question."""
    with socket.create_connection((store.host, store.port), min(timeout, 60)) as link:
        link.sendall(_ASK_FOR_JOINS)
        with link.makefile("rb") as stream:
            answer = stream.read(_JOINS.size)
    return int(_JOINS.unpack(answer)[0]) if len(answer) == _JOINS.size else 0


def _needs_run(why: str) -> InvalidArgument:
    return InvalidArgument(
        f"these ranks {why}, so they need run=, a string that all of them give and that is new "
        "each time the trainer starts: have rank 0 make a uuid.uuid4().hex, and broadcast it"
    )
