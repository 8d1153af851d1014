"""Processes whose CLOCK_BOOTTIME can be stepped."""

import ast
import subprocess
import sys
from pathlib import Path

from ...chaos.clocks import BootClock
from .programs import folder, hear, spawn, tell

_REMOTE = """
import sys, time, leasehold as lh
for line in sys.stdin:
    out = None
    try:
        exec(eval(line))
    except lh.Error as error:
        out = f"{type(error).__name__}: {error}"
    print(repr(out), flush=True)
"""


class Clock(BootClock):
    """It starts far ahead, so that it can step back."""

    def __init__(self):
        super().__init__(Path(folder()))
        self._ahead = 0
        self.step(100_000)

    def step(self, seconds):
        self._ahead += seconds
        self.shift(self._ahead)


class Remote:
    """A client process with a clock of its own. Calling it runs code, and gives its `out`."""

    def __init__(self):
        self.clock = Clock()
        command = [*self.clock.wrapper, sys.executable, "-c", _REMOTE]
        self._process = spawn(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)

    def send(self, code):
        tell(self._process, repr(code))

    def answer(self, seconds=30):
        line = hear(self._process, seconds)
        return "no answer" if line is None else ast.literal_eval(line)

    def __call__(self, code):
        self.send(code)
        return self.answer()
