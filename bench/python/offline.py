"""Runs other projects' servers where they can reach nothing but loopback."""

import contextlib
import os
import socket
import sys
import tempfile
from collections.abc import Iterator
from unittest import mock


def isolated(command: list[str]) -> list[str]:
    """`command`, in a new network namespace."""
    script = 'ip link set lo up && exec "$@"'
    return ["unshare", "--net", "--map-root-user", "sh", "-c", script, "sh", *command]


def is_isolated() -> bool:
    return [name for _, name in socket.if_nameindex()] == ["lo"]


def restart_isolated() -> None:
    """Starts this script again in a new network namespace, unless it is in one."""
    if not is_isolated():
        os.execvp("unshare", isolated(sys.orig_argv))


@contextlib.contextmanager
def ray_instance() -> Iterator[None]:
    """A local Ray without its dashboard process.

    Even with the dashboard and usage statistics off, Ray starts that process, and it queries cloud
    metadata addresses.
    """
    if not is_isolated():
        raise RuntimeError("Ray must run in a network namespace that has only loopback")
    import ray

    # Without clusters, Ray takes loopback for its address rather than probing for a route.
    settings = {"RAY_USAGE_STATS_ENABLED": "0", "RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0"}
    with (
        tempfile.TemporaryDirectory(prefix="ray", ignore_cleanup_errors=True) as folder,
        mock.patch.dict(os.environ, settings),
        mock.patch("ray._private.ray_constants.ENABLE_RAY_CLUSTER", False),
        mock.patch("ray._private.node.Node.start_api_server"),
    ):
        ray.init(
            address="local",
            num_cpus=4,
            num_gpus=0,
            object_store_memory=100 << 20,
            include_dashboard=False,
            _temp_dir=folder,
        )
        try:
            yield
        finally:
            ray.shutdown()
