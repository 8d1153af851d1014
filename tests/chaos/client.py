"""One client process. It ends cleanly on SIGTERM, or when its time is up."""

import argparse
import random
import signal
import threading
import time
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from typing import Any

import leasehold
from leasehold import aio

from .awaiting import AwaitingClient
from .record import Recorder
from .session import Session, value_numbers
from .workload import ROLES, Load

_WAKE_SECONDS = 0.1


def run_client(args: argparse.Namespace) -> int:
    name = f"{args.slot}-{args.number}"
    recorder = Recorder(args.records / f"{name}.calls", name, args.host)
    numbers = value_numbers(args.number)

    options = {"timeout": args.timeout, "secret_file": args.secret_file, "name": name}
    first = leasehold.Client(args.address, transport=args.transport, **options)
    second: Any = leasehold.Client(args.address, transport="tcp", **options)
    if args.asyncio:
        awaited = aio.AsyncClient(args.address, transport=args.transport, **options)
        second = AwaitingClient(awaited, random.Random(f"{args.seed}/{name}"))

    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    print("ready", name, flush=True)
    writer, reader = [Session(each, recorder, numbers) for each in (first, second)]
    load = Load(
        writer, reader, args.group, args.slot, args.rate, args.keep_bytes, args.lease_ttl, stop
    )
    roles = [role for name in args.roles.split(",") for role in ROLES[name]]
    with ThreadPoolExecutor(len(roles)) as pool:
        threads = [
            pool.submit(role, load, random.Random(f"{args.seed}/{name}/{place}"))
            for place, role in enumerate(roles)
        ]
        # Python runs a handler only when this thread wakes, and another may take the signal.
        deadline = time.monotonic() + args.seconds
        while time.monotonic() < deadline:
            done, running = wait(threads, _WAKE_SECONDS, FIRST_EXCEPTION)
            if not running or any(thread.exception() for thread in done):
                break
        stop.set()
    for thread in threads:
        thread.result()
    return 0
