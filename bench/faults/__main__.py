"""Prints a row for each event: python -m bench.faults [EVENT...]

It runs in namespaces of its own, so it needs root or user namespaces.
"""

import argparse
import contextlib
import dataclasses
from pathlib import Path

from tests.chaos.network import Network

from .cluster import KEPT_SIZE, formed, own_network
from .events import EVENTS, Event, Scene, Shape
from .load import Probe, fill, peak_of, relaying

_SMALL_SIZE = 16


def _set_up(
    stack: contextlib.ExitStack, args: argparse.Namespace, network: Network, shape: Shape
) -> Scene:
    """The scene's rate is the peak."""
    shape = dataclasses.replace(shape, nodes=args.nodes or shape.nodes)
    memory = args.mib << 20
    flags = (
        f"--memory {memory} --max-objects {2 * shape.small_objects + (1 << 20)} "
        f"--lease-ttl 3s --threads {args.threads} --fetch-threads 1 {shape.flags}"
    )
    cluster = stack.enter_context(
        formed(args.leasehold, network, args.logs, shape.nodes, flags, shape.racks)
    )
    cluster.keep(range(int(shape.kept * memory) * shape.nodes // 2 // KEPT_SIZE), KEPT_SIZE)
    cluster.keep(range(shape.small_objects * shape.nodes // 2), _SMALL_SIZE)
    probe = Probe(cluster)
    fill(cluster)
    return Scene(cluster, probe, peak_of(cluster), flags)


def _measure(name: str, event: Event, peak: Scene, plain: bool) -> None:
    scene = Scene(peak.cluster, peak.probe, event.load * peak.rate, peak.node_flags)
    scene.cluster.wait_until_still()
    kind = "plain" if plain else "reads"
    with relaying(scene.cluster, scene.rate, event.seconds, kind) as relay:
        seen = event.act(scene)
    worst = (max(relay[f"{call}_wait_p99_us_each_second"]) / 1e6 for call in ("put", "read"))
    cells = [
        name,
        seen,
        f"{relay['puts_per_second']:,.0f} of {scene.rate:,.0f}",
        ", ".join(f"{wait:.2f}" for wait in worst),
        ", ".join(
            f"{relay.get(count, 0):.0f}" for count in ("refusals", "lost", "failed", "wrong")
        ),
    ]
    print(f"| {' | '.join(cells)} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("events", nargs="*", metavar="EVENT", help=", ".join(EVENTS))
    parser.add_argument("--leasehold", default="build/leasehold")
    parser.add_argument("--mib", type=int, default=2048, help="each node's memory")
    parser.add_argument("--threads", type=int, default=2, help="each node's control threads")
    parser.add_argument("--nodes", type=int, help="in place of each event's own number")
    parser.add_argument(
        "--plain", action="store_true", help="put without reads=, so that evictions count as lost"
    )
    parser.add_argument("--logs", type=Path, default=Path("build/faults"))
    args = parser.parse_args()
    if unknown := set(args.events) - set(EVENTS):
        parser.error(f"there is no event {unknown.pop()}")
    network = own_network(args.logs)
    print("| Event | Seen | Puts a second | Worst p99 of a second: put, read | ", end="")
    print("Refused, lost, failed, wrong |\n|---|---|--:|--:|--:|")
    with contextlib.ExitStack() as stack:
        scenes: dict[Shape, Scene] = {}  # The one that is set up, if any.
        for name in args.events or EVENTS:
            event = EVENTS[name]
            if event.shape not in scenes:
                stack.close()
                scenes = {event.shape: _set_up(stack, args, network, event.shape)}
            _measure(name, event, scenes[event.shape], args.plain)
            if event.spoils:
                scenes.clear()


if __name__ == "__main__":
    main()
