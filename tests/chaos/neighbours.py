"""With --with-jobs, the recorded load is one job at its limit, beside these unrecorded neighbours.

leak/    puts kept objects for as long as it is let
quiet/   holds a few plain objects, well within its limit, and never reads them
flood/   is no job, and keeps the nodes full
"""

import contextlib
import itertools
import threading
from collections.abc import Iterator

import leasehold

from .record import Violation
from .testbed import Testbed, wait_until

_VALUE = bytes(16 << 10)
_SMALL_LIMIT = 2 << 20
_QUIET_OBJECTS = 32
_BATCH = 16


class Neighbours:
    def __init__(self, bed: Testbed) -> None:
        self._bed = bed
        self._client = bed.nodes[0].client(timeout=10)
        half = (bed.args.mib << 20) * len(bed.nodes) // bed.args.copies // 2
        self._limits = {"chaos/": half, "leak/": _SMALL_LIMIT, "quiet/": _SMALL_LIMIT}
        for prefix, limit in self._limits.items():
            self._client.create_job(prefix, limit=limit)
        self._client.put_many({f"quiet/{n}": _VALUE for n in range(_QUIET_OBJECTS)})
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._misbehave, daemon=True)
        self._thread.start()

    def _misbehave(self) -> None:
        numbers = itertools.count()
        while not self._stop.wait(0.03):
            for prefix in "leak/", "flood/":
                items = {f"{prefix}{next(numbers)}": _VALUE for _ in range(_BATCH)}
                with contextlib.suppress(leasehold.Full, leasehold.Unavailable):
                    self._client.put_many(items, keep=prefix == "leak/")

    def check(self, after: str) -> Iterator[Violation]:
        jobs = self._client.jobs()
        if {prefix: job["limit"] for prefix, job in jobs.items()} != self._limits:
            yield Violation("jobs", f"the jobs were {jobs} after {after}")
        # Nodes that stand in for others get their shares too.
        leaked = sum(info.size for info in self._client.scan("leak/"))
        print(f"leak/ holds {leaked / _SMALL_LIMIT:.0%} of its limit.", flush=True)
        if leaked > 2 * _SMALL_LIMIT:
            yield Violation("jobs", f"leak/ held {leaked} bytes after {after}")

    def end(self) -> Iterator[Violation]:
        self._stop.set()
        self._thread.join()
        if not self._client.jobs()["leak/"]["puts_refused"]:
            yield Violation("jobs", "leak/ was never refused")
        logs = [log.read_text().splitlines() for log in self._bed.records.glob("*.evictions")]
        evicted = {
            prefix
            for prefix in (*self._limits, "flood/")
            if any(line.startswith(prefix.encode().hex()) for line in itertools.chain(*logs))
        }
        if evicted != {"chaos/", "flood/"}:
            yield Violation("jobs", f"objects were evicted under {sorted(evicted)}")
        self._client.remove_prefix("flood/")
        self._client.remove_job("leak/")
        self._client.remove_job("quiet/")

    def await_empty_accounts(self) -> None:
        wait_until(
            "the job to hold nothing", lambda: not self._client.jobs()["chaos/"]["used_bytes"]
        )
