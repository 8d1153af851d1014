"""The product's own processes."""

import mmap
import os
import signal
import subprocess
from pathlib import Path

import leasehold

from ...processes import pause
from ...rig.nodes import init_command, serve_command
from .network import free_address
from .outcome import setup_failed
from .programs import BINARY, folder, hear, ready, spawn


def init(**settings):
    return spawn(*init_command(BINARY, **settings), stdout=subprocess.DEVNULL)


class _Signalled:
    @property
    def running(self):
        return self.process.poll() is None

    def send(self, number):
        self.process.send_signal(number)

    def kill(self, how=signal.SIGKILL):
        self.send(how)
        return self.process.wait()

    def stop(self):
        return self.kill(signal.SIGTERM)

    def pause(self):
        pause(self.process.pid)

    def resume(self):
        self.send(signal.SIGCONT)


class Node(_Signalled):
    """`settings` are the flags of `serve`, with _ for -. None leaves one out.

    `group` is a group id for its process, by which nft can tell its packets.
    """

    def __init__(self, mib, *, wait=True, clock=None, group=None, **settings):
        own = folder()
        self.clock, self.group, self._log = clock, group, Path(own, "log")
        self.settings = {"listen": free_address(), "memory": f"{mib}MiB"}
        self.settings |= {"segment": f"{own}/segment", "socket_dir": "/dev/shm", **settings}
        self.start(wait)

    @property
    def address(self):
        return self.settings.get("advertise") or self.settings["listen"]

    @property
    def port(self):
        return self.settings["listen"].split(":")[1]

    @property
    def host(self):
        return self.settings["host"]

    @property
    def segment(self):
        return self.settings["segment"]

    def start(self, wait=True, **once):
        settings = self.settings | once
        serve = serve_command(BINARY, **settings | {"segment": settings["segment"] or "none"})
        command = [*(self.clock.wrapper if self.clock else []), *serve]
        with self._log.open("a") as log:
            self.process = spawn(*command, stdout=subprocess.PIPE, stderr=log, group=self.group)
        self._said_ready = False
        return self.await_ready() if wait else self

    def is_ready(self, seconds=40):
        if not self._said_ready:
            line = hear(self.process, seconds)
            self._said_ready = (line or "").startswith("ready")
            if line == "":  # Its output closes before it has an exit code.
                self.process.wait(60)
        return self._said_ready

    def await_ready(self, seconds=60):
        if not self.is_ready(seconds):
            setup_failed(f"a node did not say ready: {self.tail()}")
        return self

    def logged(self):
        return self._log.read_text()

    def tail(self, lines=4):
        return "\n".join(self.logged().splitlines()[-lines:])

    def damage(self, key):
        """Changes three bytes of a key in the segment, which is more than can be mended."""
        with open(self.segment, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
            at, end = -1, 0
            while at < 0:  # Only the parts that have pages.
                start = os.lseek(file.fileno(), end, os.SEEK_DATA)
                end = os.lseek(file.fileno(), start, os.SEEK_HOLE)
                at = memory.find(key.encode(), start, end)
            memory[at + len(key) - 3 : at + len(key)] = b"???"

    def exited_for_damage(self):
        return self.process.poll() == 8 and "MEMORY DAMAGED" in self.logged()

    def lose(self):
        """The machine is lost or rebooted, and its segment goes with it."""
        self.kill()
        if self.segment:
            Path(self.segment).unlink(missing_ok=True)

    def client(self, **options):
        return leasehold.Client(self.address, **options)

    def stats(self):
        with self.client(timeout=2) as client:
            (own,) = (s for s in client.stats() if s["address"] == self.address and s.get("up"))
        return own


def up(nodes, mib):
    """Gives the addresses of `leasehold up`."""
    command = [BINARY, "up", f"--nodes={nodes}", f"--memory={mib}MiB"]
    return ready(spawn(*command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
