"""What the cases share. A case runs in namespaces of its own, which clean up after it."""

from ...processes import pause
from .clocks import Clock, Remote
from .cluster import FEW_THREADS, LEAN, Cluster
from .etcd import Etcd
from .network import Proxy, drop_replies, free_address, nft
from .nodes import Node, init, up
from .outcome import (
    CONTROL,
    allow_only,
    missed_moment,
    needs_root,
    say,
    setup_failed,
    until,
    verdict,
)
from .programs import (
    BINARY,
    compile_program,
    folder,
    hear,
    python,
    ready,
    role,
    run,
    spawn,
    tell,
    user_program,
)
from .releases import upgraded_cluster
from .values import KiB, MiB, churn, fill, keep_all, padded, squeeze, tally, tally_results, value

__all__ = [
    "BINARY",
    "CONTROL",
    "FEW_THREADS",
    "LEAN",
    "Clock",
    "Cluster",
    "Etcd",
    "KiB",
    "MiB",
    "Node",
    "Proxy",
    "Remote",
    "allow_only",
    "churn",
    "compile_program",
    "drop_replies",
    "fill",
    "folder",
    "free_address",
    "hear",
    "init",
    "keep_all",
    "missed_moment",
    "needs_root",
    "nft",
    "padded",
    "pause",
    "python",
    "ready",
    "role",
    "run",
    "say",
    "setup_failed",
    "spawn",
    "squeeze",
    "tally",
    "tally_results",
    "tell",
    "until",
    "up",
    "upgraded_cluster",
    "user_program",
    "value",
    "verdict",
]
