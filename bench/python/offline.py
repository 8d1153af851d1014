"""Runs other projects' servers where they can reach nothing but loopback."""

import contextlib
import os
import socket
import sys
import tempfile
from collections.abc import Iterator
from unittest import mock

# Ray reads these when it is imported.
_SETTINGS = {
    "RAY_USAGE_STATS_ENABLED": "0",
    # Ray then takes loopback for its address, rather than probing for a route.
    "RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0",
    # Nothing else can reach the instance, and a token would be left in the home folder.
    "RAY_AUTH_MODE": "disabled",
}


def isolated(command: list[str]) -> list[str]:
    """`command`, in a new network namespace."""
    script = 'ip link set lo up && exec env "$@"'
    settings = [f"{name}={value}" for name, value in _SETTINGS.items()]
    return ["unshare", "--net", "--map-root-user", "sh", "-c", script, "sh", *settings, *command]


def is_isolated() -> bool:
    interfaces = [name for _, name in socket.if_nameindex()]
    return interfaces == ["lo"] and _SETTINGS.items() <= os.environ.items()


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

    with (
        tempfile.TemporaryDirectory(prefix="ray", ignore_cleanup_errors=True) as folder,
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
