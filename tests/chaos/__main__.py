"""Chaos tests. `run` does it all on one machine; the other commands are its parts."""

import argparse
import os
import random
import sys
from pathlib import Path

from .check import check, read_faults
from .evictions import mark
from .report import render
from .setting import Setting

_CLUSTER_NODES = 4
_SHORT_FORM = {"mib": 32, "rate": 600, "clients": 3, "gap": 1.0, "longest_fault": 4.0}
_LONG_FORM = {"mib": 96, "rate": 2000, "clients": 5, "gap": 3.0, "longest_fault": 8.0}


def _check(args: argparse.Namespace, records: Path) -> int:
    setting = Setting(args.lease_ttl, args.skew, args.uncertainty, read_faults(records))
    tally = check(records, setting, args.jobs)
    report = "\n".join(render(tally, setting))
    (records / "report.txt").write_text(report + "\n")
    print(report, flush=True)
    return int(bool(tally.violations))


def _run(args: argparse.Namespace) -> int:
    from . import run  # The checker runs where Leasehold is not installed.

    for name, value in (_SHORT_FORM if args.short else _LONG_FORM).items():
        if getattr(args, name) is None:
            setattr(args, name, value)
    if unknown := set(args.faults or ()) - set(run.kinds_for(args.nodes or 1)):
        sys.exit(f"--faults: not possible with --nodes {args.nodes or 1}: {', '.join(unknown)}")
    if args.copies == 3 and (args.nodes or 0) < 5:
        sys.exit("--copies 3 needs --nodes 5 or more")
    if args.nodes_per_machine > 1 and (args.nodes or 0) <= args.copies * args.nodes_per_machine:
        sys.exit("--nodes-per-machine needs enough --nodes for more machines than copies")
    if args.with_jobs and (args.nodes or 1) == 1:
        sys.exit("--with-jobs needs --nodes 4 or more")
    if args.isolated:
        run.drive(args)
        return 0
    failed = 0
    for nodes in [args.nodes] if args.nodes else [1, _CLUSTER_NODES]:
        records = args.records.resolve() / f"nodes-{nodes}"
        print(f"Chaos with --nodes {nodes} --seed {args.seed}. Records: {records}", flush=True)
        run.run_isolated(nodes, args.seed, records)
        failed |= _check(args, records)
    return failed


def _client(args: argparse.Namespace) -> int:
    from .client import run_client

    return run_client(args)


def _add_run_options(add: argparse.ArgumentParser) -> None:
    option = add.add_argument
    option("--leasehold", type=Path, default=Path("build/leasehold"), help="the command")
    option("--records", type=Path, default=Path("build/chaos"))
    option("--short", action="store_true", help="a few faults under a light load")
    option("--nodes", type=int, help="1, or 4 and up; the default is a run of 1 and a run of 4")
    option("--nodes-per-machine", type=int, default=1, help="these share a --host")
    option("--copies", type=int, choices=(2, 3), default=2, help="3 needs 5 nodes or more")
    option("--faults", type=lambda text: text.split(","), help="only these kinds")
    option("--rounds", type=int, default=1, help="how often to inject each kind")
    option("--mib", type=int, help="each node's memory")
    option("--repair-rate", help="the nodes' option; a low one makes faults overlap repairs")
    option("--rejoin-wait", help="the nodes' option; a short one has absent nodes replaced")
    option("--clients", type=int, help="client processes")
    option(
        "--roles",
        default="relay,shared",
        help="also batches, buffers, churn, counters, policy, queue, saves, streams, tombstones",
    )
    option("--with-jobs", action="store_true", help="run as a job, beside one that leaks")
    option("--link-mbit", type=int, help="what a host can receive; large values then take a while")
    option("--rate", type=float, help="rollouts a second, over all clients")
    option("--gap", type=float, help="calm seconds between faults")
    option("--longest-fault", type=float, help="in seconds")
    option("--isolated", action="store_true", help=argparse.SUPPRESS)


def _add_client_options(add: argparse.ArgumentParser) -> None:
    option = add.add_argument
    option("records", type=Path)
    option("--address", required=True)
    option("--secret-file", type=Path, required=True)
    option("--number", type=int, required=True, help="unique among the clients of a run")
    option("--seconds", type=float, required=True)
    option("--slot", default="client", help="unique among the clients that run at once")
    option("--group", default="chaos", help="clients of one group share keys")
    option("--host", default="", help="this machine's name in the fault records")
    option("--roles", default="relay,shared", help="those of `run`, or probe or audit")
    option("--transport", default="auto")
    option("--asyncio", action="store_true", help="await half of the calls, and cancel some")
    option("--timeout", type=float, default=6)
    option("--rate", type=float, default=400, help="rollouts a second")
    option("--keep-bytes", type=int, default=4 << 20, help="room for kept rollouts")


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog=f"python -m {__package__}", description=__doc__)
    add = parser.add_subparsers(required=True).add_parser
    run = add("run", help="start nodes, clients and faults here, and check the record")
    client = add("client", help="run one recording client against any cluster")
    checker = add("check", help="check a folder of records")
    marker = add("mark", help="note when a node's eviction log grows")
    run.set_defaults(action=_run)
    client.set_defaults(action=_client)
    checker.set_defaults(action=lambda args: _check(args, args.records))
    marker.set_defaults(action=lambda args: mark(args.log, args.seconds))
    _add_run_options(run)
    _add_client_options(client)
    checker.add_argument("records", type=Path)
    marker.add_argument("log", type=Path)
    marker.add_argument("--seconds", type=float, default=24 * 3600)
    for command in (run, client, checker):
        command.add_argument("--lease-ttl", type=float, default=3, help="in seconds")
    for command in (run, client):
        command.add_argument("--seed", type=int, default=random.randrange(1 << 32))
    for command in (run, checker):
        command.add_argument("--skew", type=float, default=1, help="the nodes' bound, in seconds")
        command.add_argument("--jobs", type=int, default=min(8, os.cpu_count() or 1))
        command.add_argument(
            "--uncertainty", type=float, default=0, help="between machines' clocks, in seconds"
        )
    return parser


if __name__ == "__main__":
    arguments = _parser().parse_args()
    sys.exit(arguments.action(arguments))
