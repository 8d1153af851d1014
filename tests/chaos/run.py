"""A whole run on one machine: fill the nodes, inject faults under load, audit, and empty them.

It runs in namespaces of its own, so it cannot reach the machine's network, and no process, link or
segment outlives it however it ends.
"""

import argparse
import itertools
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from .faults import FAULTS, SINGLE_NODE_FAULTS, inject
from .neighbours import Neighbours
from .record import AUDITOR, Lines, Violation
from .testbed import Stats, StuckError, Testbed, end_all, wait_until

_SHORT = ("kill", "pause-editor", "cut-cluster", "wipe", "restart-all", "client-crash")
_SHORT_SINGLE = ("bounce", "client-crash")
_SCRATCH = Path("/dev/shm")
_FULL = 0.8
_SLOWEST_FILL = 4 << 20  # Bytes a second.
_FILLER_SIZE = 24 << 10
_LARGEST_MIRROR = 1 << 20
_RECEIPT_SECONDS = 601
_AGE_AGAIN_SECONDS = 15


def run_isolated(nodes: int, seed: int, records: Path) -> None:
    """Repeats this process's command line inside fresh namespaces."""
    shutil.rmtree(records, ignore_errors=True)
    records.mkdir(parents=True)
    unshare = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
    if os.geteuid() != 0:
        unshare.append("--map-root-user")
    inside = ["--isolated", f"--nodes={nodes}", f"--seed={seed}", f"--records={records}"]
    path = os.pathsep.join((os.environ["PATH"], "/usr/sbin"))
    subprocess.run(
        [*unshare, *sys.orig_argv, *inside], check=True, env={**os.environ, "PATH": path}
    )


def kinds_for(nodes: int) -> list[str]:
    return list(FAULTS) if nodes > 1 else SINGLE_NODE_FAULTS


def _schedule(args: argparse.Namespace) -> list[str]:
    kinds = kinds_for(args.nodes)
    if args.faults or args.short:
        kinds = args.faults or list(_SHORT if args.nodes > 1 else _SHORT_SINGLE)
    rng = random.Random(args.seed)
    return [kind for _ in range(args.rounds) for kind in rng.sample(kinds, len(kinds))]


def _put_filler(bed: Testbed, size: int) -> None:
    """Unrecorded objects, enough to fill every node. They are many, so that nodes sweep."""
    client = bed.nodes[0].client(timeout=10)
    value = bytes(_FILLER_SIZE)
    for first in range(0, size * len(bed.nodes) // bed.args.copies // _FILLER_SIZE, 256):
        client.put_many({f"chaos/filler/{n}": value for n in range(first, first + 256)}, wait=10)


def _fill(bed: Testbed) -> None:
    def full() -> bool:
        return len(bed.nodes) == sum(
            stats["up"] and stats["evictions"] > 0 and stats["payload_bytes"] > _FULL * size
            for stats in bed.stats()
        )

    size = bed.args.mib << 20
    if bed.etcd and size > 60 * _SLOWEST_FILL:  # The load alone is too slow for these.
        _put_filler(bed, size)
    wait_until("the nodes to be full", full, max(60, size / _SLOWEST_FILL))


def _inject_all(
    bed: Testbed, schedule: list[str], neighbours: Neighbours | None
) -> Iterator[Violation]:
    log = Lines(bed.records / "driver.faults")
    for place, kind in enumerate(schedule):
        time.sleep(bed.args.gap)
        lost = bed.lost_partitions()
        print(f"{time.strftime('%T')} fault {place + 1} of {len(schedule)}: {kind}", flush=True)
        fault = inject(bed, kind, random.Random(f"{bed.args.seed}/{place}"), log)
        counted = bed.lost_partitions() - lost
        if bed.etcd and fault.loss != (counted > 0):
            yield Violation("P7", f"{counted} partitions were counted lost after {kind}")
        if neighbours:
            yield from neighbours.check(kind)
    time.sleep(bed.args.gap)
    if neighbours:
        yield from neighbours.end()


def _audit_and_empty(bed: Testbed) -> Iterator[Violation]:
    end_all([*bed.clients, bed.prober], signal.SIGTERM)
    ended = time.monotonic()
    auditor = bed.make_client(AUDITOR, bed.outside, "audit")
    auditor.start()
    auditor.join()
    client = bed.nodes[0].client(timeout=10)
    client.remove_prefix("chaos/")
    if left := list(client.scan()):
        yield Violation("P6", f"remove_prefix left {len(left)} keys, such as {left[:3]}")

    def empty(stats: Stats, receipts: int) -> bool:
        """A mirror is a cache that nobody tells of a removal. It goes when it is evicted."""
        mirrors, size = stats.get("mirror_objects", 0), stats.get("mirror_bytes", 0)
        if not mirrors <= size <= mirrors * _LARGEST_MIRROR or (mirrors and not bed.etcd):
            return False
        if stats.get("evictable_bytes", 0) < size:
            return False
        allowed = {
            "objects": mirrors + receipts,
            "payload_bytes": size,
            **dict.fromkeys(("leased_bytes", "kept_bytes", "writing_bytes"), 0),
        }
        return all(stats.get(name) == most for name, most in allowed.items())

    def all_empty(but_for_receipts: bool) -> bool:
        return len(bed.nodes) == sum(
            empty(stats, stats.get("queue_receipts", 0) if but_for_receipts else 0)
            for stats in bed.stats()
        )

    limit = bed.args.lease_ttl + bed.args.skew
    wait_until("all memory to be free (P3)", lambda: all_empty(True), limit)
    print(f"All memory was free {time.monotonic() - ended:.1f} s after the load ended.")

    # No remove takes a queue's receipts. They must go with age, which starts again if they move.
    aging = time.monotonic()

    def receipts_are_gone() -> bool:
        if all_empty(False):
            return True
        for clock in bed.boot_clocks:
            clock.shift(_RECEIPT_SECONDS * (1 + (time.monotonic() - aging) // _AGE_AGAIN_SECONDS))
        return False

    wait_until("the queues' receipts to go", receipts_are_gone)
    print(f"No receipt was left {time.monotonic() - aging:.1f} s later.")


def drive(args: argparse.Namespace) -> None:
    """Runs inside the namespaces. What it sees go wrong goes to driver.violations."""
    assert os.getpid() == 1, "only run_isolated may start this"
    subprocess.run(["mount", "-t", "tmpfs", "chaos", _SCRATCH], check=True)
    schedule = _schedule(args)
    violations = Lines(args.records / "driver.violations")
    bed = Testbed(args, _SCRATCH, fakes_clocks="clock-step" in schedule)
    try:
        bed.start()
        neighbours = Neighbours(bed) if args.with_jobs else None
        _fill(bed)
        for violation in itertools.chain(
            _inject_all(bed, schedule, neighbours), _audit_and_empty(bed)
        ):
            violations.add(vars(violation))
        if neighbours:
            neighbours.await_empty_accounts()
    except StuckError as error:
        violations.add(vars(Violation("service", f"{error}; see stats.json and the logs")))
    bed.save_stats("stats.json")
