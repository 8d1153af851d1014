"""Clocks of one process that can be stepped from outside it."""

import mmap
import subprocess
import sysconfig
from collections.abc import Sequence
from pathlib import Path

_FAKETIME = f"/usr/lib/{sysconfig.get_config_var('MULTIARCH')}/faketime/libfaketimeMT.so.1"


class BootClock:
    """The clock that leases run on. `wrapper` goes in front of the process's command."""

    def __init__(self, folder: Path) -> None:
        source, shim = Path(__file__).with_name("boot_clock_shim.cc"), folder / "boot-clock.so"
        subprocess.run(["c++", "-std=c++20", "-shared", "-fPIC", source, "-o", shim], check=True)
        path = folder / "boot-clock"
        path.write_bytes(bytes(16))
        with path.open("r+b") as file:
            self._offset = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")
        self.library, self.settings = str(shim), [f"BOOT_CLOCK_OFFSET={path}"]
        self.wrapper = wrapper_of([self])

    def shift(self, seconds: float) -> None:
        self._offset[0] = int(seconds * 1e9)

    def was_read(self) -> bool:
        """Whether the process has read the clock since its last shift."""
        return self._offset[1] == self._offset[0]


class WallClock:
    """A shift takes up to two seconds to show."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / "wall-clock"
        self.shift(0)
        self.library = _FAKETIME
        self.settings = [
            f"FAKETIME_TIMESTAMP_FILE={self._path}",
            *("FAKETIME_CACHE_DURATION=1", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1"),
        ]

    def shift(self, seconds: float) -> None:
        fresh = self._path.with_suffix(".next")
        fresh.write_text(f"{seconds:+.3f}\n")
        fresh.replace(self._path)


def wrapper_of(clocks: Sequence[BootClock | WallClock]) -> list[str]:
    """What goes in front of the command of a process that has those clocks."""
    preload = "LD_PRELOAD=" + " ".join(clock.library for clock in clocks)
    return ["env", preload, *(s for clock in clocks for s in clock.settings)] if clocks else []
