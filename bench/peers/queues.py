"""The work queue in the cluster's shape, beside `relay` with each object read once.

The keyed lines are told their keys for free. Their reads come at once, as a queue's do, and a whole
batch goes to one server, which is their best case.
"""

from dataclasses import replace

import cluster
from context import Context, Lines
from servers import Options, running

AT_ONCE: Options = {"most_reads": 1, "read_delay": "0s", "group": 64}
RUNS: dict[str, dict[str, tuple[str, Options]]] = {
    "leasehold": {
        "keyed relay": ("relay", {"most_reads": 1}),
        "keyed, groups read at once": ("relay", AT_ONCE),
        "queue": ("queue", {}),
        "queue, clients beside their nodes": ("queue", {"transport": "auto"}),
    },
    "memcached": {
        "keyed relay": ("relay", {"most_reads": 1}),
        "keyed, groups read at once": ("relay", AT_ONCE),
        "the same, and deleted": ("relay", AT_ONCE | {"delete": True}),
    },
    "valkey": {"lists": ("queue", {"fill": "none"})},
}


def closed_loop(context: Context) -> Lines:
    for turn in range(context.turns):
        for setup in filter(context.wants, cluster.best()):
            with running(replace(setup, program=context.program), context.memory) as reach:
                options = setup.relay | reach | {"duration": "5s"}
                for label, (workload, run) in RUNS[setup.store].items():
                    chosen = context.options if workload == "queue" else {}
                    again = f", turn {turn + 1}" if context.turns > 1 else ""
                    figures = context.bench(workload, options | run | chosen)[-1][1]
                    options["fill"] = "none"
                    yield f"{setup.store}, {label}{again}", figures
