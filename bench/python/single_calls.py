"""Single gets and puts from Python, beside memcached's and Valkey's clients on Unix sockets.

Each client process has one call in flight, and every put waits for its acknowledgement.
It needs the programs memcached and valkey-server, and bench/python/requirements.txt.
"""

import contextlib
import functools
import itertools
import multiprocessing
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pylibmc
import pymemcache
import valkey

import leasehold
import offline
import timing
from leasehold import local

WORKING_SET = 64 << 20
OURS = ["Leasehold shm", "Leasehold TCP"]
PEERS = ["pylibmc", "pylibmc binary", "pymemcache", "valkey-py"]


def connect(name: str, node: str, folder: str) -> Any:
    """The client's get and put."""
    memcached = f"{folder}/memcached"
    client: Any
    if name in OURS:
        client = leasehold.Client(node, transport="shm" if name == OURS[0] else "tcp")
        return client.get, client.put
    if name == "valkey-py":
        client = valkey.Valkey(unix_socket_path=f"{folder}/valkey", single_connection_client=True)
    elif name == "pymemcache":
        client = pymemcache.Client(memcached, default_noreply=False)
    else:
        client = pylibmc.Client([memcached], binary=name.endswith("binary"))
    return client.get, client.set


def run_client(where: tuple[str, str, str], call: str, size: int, seconds: float, me: int) -> float:
    get, put = connect(*where)
    values = {f"{me}/{i}": os.urandom(size) for i in range(min(1024, WORKING_SET // size))}
    for key, value in values.items():
        put(key, value)
    START.wait()
    if call == "get":
        rate = timing.calls_per_second(get, [*values], seconds)
    else:
        rate = timing.calls_per_second(lambda key: put(key, values[key]), [*values], seconds)
    assert all(get(key) == value for key, value in values.items())
    return rate


def run_clients(processes: int, *arguments: Any) -> float:
    global START  # noqa: PLW0603 (a barrier reaches a pool only by inheritance)
    context = multiprocessing.get_context("fork")
    START = context.Barrier(processes)
    with context.Pool(processes) as pool:
        return sum(pool.map(functools.partial(run_client, *arguments), range(processes), 1))


START: Any = None


@contextlib.contextmanager
def serving(socket: str, command: str) -> Iterator[None]:
    with subprocess.Popen(command.split(), stdout=subprocess.DEVNULL) as server:
        try:
            while not Path(socket).exists():
                assert server.poll() is None, f"{command} ended"
                time.sleep(0.01)
            yield
        finally:
            server.terminate()


def main() -> None:
    options = timing.parser(__doc__)
    options.add_argument("--processes", type=int, default=1)
    options.add_argument("--threads", type=int, default=4, help="of each server")
    args = options.parse_args()
    offline.restart_isolated()
    with (
        tempfile.TemporaryDirectory() as folder,
        local.node("2GiB", threads=args.threads) as node,
        serving(
            f"{folder}/memcached",
            f"memcached -s {folder}/memcached -u root -m 4096 -I 4m -t {args.threads}",
        ),
        serving(
            f"{folder}/valkey",
            f"valkey-server --port 0 --unixsocket {folder}/valkey --dir {folder} "
            f"--io-threads {args.threads} --save",
        ),
    ):
        timing.print_heading("Call", "Bytes", *OURS, *PEERS, "shm ÷ best peer")
        for call, size in itertools.product(["get", "put"], args.sizes):
            rivals = {
                name: functools.partial(
                    run_clients,
                    args.processes,
                    (name, node.addresses, folder),
                    call,
                    size,
                    args.seconds,
                )
                for name in OURS + PEERS
            }
            rates = timing.medians(rivals, args.runs)
            ratio = rates[OURS[0]] / max(rates[name] for name in PEERS)
            cells = [f"{rate / 1000:.1f}" for rate in rates.values()]
            timing.print_row(call, size, *cells, f"{ratio:.1f}x")


if __name__ == "__main__":
    main()
