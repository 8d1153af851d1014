"""One client process. It ends cleanly on SIGTERM, or when its time is up."""

import argparse
import random
import signal
import threading
import time
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from typing import Literal

import leasehold

from .record import Recorder
from .session import Session, value_numbers
from .workload import ROLES, Load

_WAKE_SECONDS = 0.1


def run_client(args: argparse.Namespace) -> int:
    name = f"{args.slot}-{args.number}"
    recorder = Recorder(args.records / f"{name}.calls", name, args.host)
    numbers = value_numbers(args.number)

    def connect(transport: Literal["auto", "shm", "tcp"]) -> Session:
        client = leasehold.Client(
            args.address,
            transport=transport,
            timeout=args.timeout,
            secret_file=args.secret_file,
            name=name,
        )
        return Session(client, recorder, numbers)

    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    sessions = connect(args.transport), connect("tcp")
    load = Load(*sessions, args.group, args.slot, args.rate, args.keep_bytes, args.lease_ttl, stop)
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
