"""What a job's accounting costs the main job, on three full nodes with two copies, by TCP.

Each round has a fresh seed, and runs the relay with no job, at a job's limit, and as a job whose
limit is beyond the nodes' memory. Other arguments go to `leasehold bench relay`.
"""

import argparse
import json
import random
import statistics
import subprocess

import leasehold
from leasehold import local

LIMITS = {"no job": None, "at its limit": 1300 << 20, "overcommitted": 1 << 40}
FIGURES = ("relayed_per_second", "server_cpu_us_per_object")


def relay(limit: int | None, flags: list[str]) -> list[float]:
    with local.cluster(3, "1GiB", threads=1) as nodes, leasehold.Client(nodes.addresses) as client:
        if limit:
            client.create_job("job7/", limit=limit)
            for other in range(7):
                client.create_job(f"job{other}/", limit=1 << 20)
        command = ["leasehold", "bench", "relay", "--json", "--prefix=job7/", "--transport=tcp"]
        command += [f"--address={nodes.addresses}", "--memory=1GiB", *flags]
        command += [f"--server-pids={','.join(map(str, nodes.pids))}"]
        report = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    return [report["rows"][0]["figures"][name] for name in FIGURES]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--rounds", type=int, default=7)
    args, flags = parser.parse_known_args()
    runs: dict[str, list[list[float]]] = {name: [] for name in LIMITS}
    for _ in range(args.rounds):
        seed = f"--seed={random.randrange(1, 1 << 31)}"
        for name in random.sample(list(LIMITS), len(LIMITS)):
            runs[name].append(relay(LIMITS[name], [seed, *flags]))
    for name, results in runs.items():
        for figure, values in zip(FIGURES, zip(*results, strict=True), strict=True):
            middle = statistics.median(values)
            print(f"{name:14} {figure:25} {middle:10.2f}  ({min(values):.2f} to {max(values):.2f})")


if __name__ == "__main__":
    main()
