"""Hosts on one machine: a network namespace and a name each, joined by a bridge.

The bridge is in this process's own namespace, which must be a fresh one with no way out. This
process reaches every host whatever is cut.
"""

import subprocess
from collections.abc import Iterable
from pathlib import Path

_SUBNET = "198.18.0"  # Reserved for tests of networks.


def _shell(script: str, enter: Iterable[str] = ()) -> None:
    subprocess.run([*enter, "sh", "-ec", script], check=True)


class Host:
    def __init__(self, number: int, folder: Path) -> None:
        self.ip = f"{_SUBNET}.{number}"
        self.name = f"host{number}"
        namespace = folder / f"{self.name}.net"
        names = namespace.with_suffix(".uts")
        self.enter = ["nsenter", f"--net={namespace}", f"--uts={names}"]
        namespace.touch()
        names.touch()
        _shell(f"""
            unshare --net={namespace} --uts={names} hostname {self.name}
            ip link add {self.name} type veth peer name eth0 netns {namespace}
            ip link set {self.name} master hub up""")
        _shell(
            f"""ip link set lo up
            ip address add {self.ip}/24 dev eth0
            ip link set eth0 up
            nft add table ip chaos
            nft add chain ip chaos in '{{ type filter hook input priority 0; }}'""",
            self.enter,
        )

    def cap(self, mbit: int) -> None:
        """Caps what the host receives, for good, behind a short queue."""
        _shell(f"tc qdisc add dev {self.name} root tbf rate {mbit}mbit burst 256kb latency 20ms")

    def ignore(self, others: Iterable["Host"], over: int = 0) -> None:
        """Drops every packet that comes from `others`, if it has over so many bytes."""
        sources = ",".join(other.ip for other in others)
        rule = f"ip saddr '{{ {sources} }}' meta length gt {over} drop"
        _shell(f"nft add rule ip chaos in {rule}", self.enter)

    def slow(self, mbit: int, loss_percent: int) -> None:
        """Caps what the host sends, behind a long queue, and loses some of what it is sent."""
        _shell(
            f"""tc qdisc add dev eth0 root tbf rate {mbit}mbit burst 128kb latency 400ms
            nft add rule ip chaos in iifname eth0 numgen random mod 100 '<' {loss_percent} drop""",
            self.enter,
        )

    def unslow(self) -> None:
        _shell("tc qdisc delete dev eth0 root", self.enter)
        self.heal()

    def heal(self) -> None:
        _shell("nft flush chain ip chaos in", self.enter)


class Network:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self.hosts: list[Host] = []
        _shell(f"""
            ip link set lo up
            ip link add hub address 02:00:00:00:00:01 type bridge
            ip address add {_SUBNET}.254/24 dev hub
            ip link set hub up""")

    def add_host(self) -> Host:
        self.hosts.append(Host(len(self.hosts) + 1, self._folder))
        return self.hosts[-1]
