"""etcd's command line. `peers` gives each member's URL for the others, by its name."""

from collections.abc import Mapping
from pathlib import Path


def etcd_identity(folder: Path | str, peers: Mapping[str, str], name: str = "default") -> list[str]:
    """The flags that a member shares with `etcdctl snapshot restore`."""
    members = ",".join(f"{member}={url}" for member, url in peers.items())
    return [
        f"--name={name}",
        f"--data-dir={folder}",
        f"--initial-cluster={members}",
        f"--initial-advertise-peer-urls={peers[name]}",
    ]


def etcd_command(
    url: str, folder: Path | str, peers: Mapping[str, str], name: str = "default"
) -> list[str]:
    return [
        "etcd",
        *etcd_identity(folder, peers, name),
        f"--listen-peer-urls={peers[name]}",
        f"--listen-client-urls={url}",
        f"--advertise-client-urls={url}",
    ]
