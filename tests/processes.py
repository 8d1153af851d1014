"""Signals that have taken effect when the call returns."""

import contextlib
import os
import signal
import time
from pathlib import Path

_PATIENCE_SECONDS = 30


def _runs(pid: int) -> bool:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # It has just ended.
            if (thread / "stat").read_text().rpartition(")")[2].split()[0] not in "TZX":
                return True
    return False


def pause(pid: int) -> None:
    """The kernel gives SIGSTOP to one thread, and the others run on until that one gets a core."""
    os.kill(pid, signal.SIGSTOP)
    end = time.monotonic() + _PATIENCE_SECONDS
    while _runs(pid):
        if time.monotonic() > end:
            raise TimeoutError(f"process {pid} did not stop")
        time.sleep(0.0002)
