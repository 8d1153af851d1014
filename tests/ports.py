"""Ports for a program that must be told one, or that comes back to the same."""

import contextlib
import random
import socket
from pathlib import Path

_given: set[int] = set()


def unassigned_port() -> int:
    """A free one below those that the kernel hands out, which any other process may get next."""
    lowest = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    ports = [port for port in range(lowest // 2, lowest) if port not in _given]
    for port in random.SystemRandom().sample(ports, 100):
        with contextlib.suppress(OSError), socket.socket() as probe:
            probe.bind(("127.0.0.1", port))
            _given.add(port)
            return port
    raise OSError("no port is free")
