"""What earlier releases left behind: a lone node's segment, and a cluster's segments and records.

Each release has its archives in tests/fixtures. Never write one anew. To add a release, run
`CLI_UNDER_TEST=ITS_PROGRAM python -m tests.cli.releases ARCHIVE`, and likewise
`loaded_release`, `job_release`, `calm_release`, `outage_release`, `saved_release` and
`one_copy_release`.
"""

import base64
import json
import subprocess
import sys
import tempfile
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from ..ports import unassigned_port
from ..rig.etcd import etcd_command
from ..rig.nodes import init_command, serve_command
from .conftest import PROGRAM, Service, environment, wait_for

NODES = ("node0", "node1", "node2")
PLAIN = [f"plain/{number}" for number in range(8)]
TAGGED = [f"old/{{tag}}/{number}" for number in range(8)] + ['{"step": 7}', "a{b}c{d}"]
# Each key's value is the key itself, and these are its options.
RETAINED = {"counted": ["--reads=3"], "timed": ["--keep", "--ttl=350000h"], "evictable": []}


def free_url() -> str:
    return f"http://127.0.0.1:{unassigned_port()}"


def call_etcd(url: str, method: str, request: dict[str, str]) -> dict | None:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with direct.open(f"{url}/v3/kv/{method}", json.dumps(request).encode(), 10) as response:
            return json.load(response)
    except urllib.error.URLError:
        return None


def records_in(url: str) -> list[dict[str, str]] | None:
    """Those that outlast the nodes, in base64. None until etcd answers."""
    everything = base64.b64encode(b"\0").decode()
    reply = call_etcd(url, "range", {"key": everything, "range_end": everything})
    if reply is None:
        return None
    lasting = [entry for entry in reply.get("kvs", []) if "lease" not in entry]
    return [{"key": entry["key"], "value": entry["value"]} for entry in lasting]


@contextmanager
def etcd() -> Iterator[str]:
    """Each has the same id, which follows from `peers`, so nodes take none for a backup."""
    url, peers = free_url(), "http://127.0.0.1:0"
    with tempfile.TemporaryDirectory() as folder:
        command = etcd_command(url, folder, {"default": peers})
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            try:
                wait_for(lambda: records_in(url) is not None)
                yield url
            finally:
                process.kill()


@contextmanager
def new_cluster() -> Iterator[str]:
    """An etcd in which nodes may start a cluster. Releases up to 0.3.0 have no `init`."""
    with etcd() as url:
        command = init_command(PROGRAM, etcd=url)
        subprocess.run(command, env=environment(), capture_output=True, check=False)
        yield url


@contextmanager
def nodes_on(folder: Path, names: tuple[str, ...], *options: str) -> Iterator[list[Service]]:
    """Starts a node on each segment, and at the end stops them all. Options may have `{name}`."""
    with ExitStack() as stack:
        nodes = []
        for name in names:
            command = serve_command(PROGRAM, listen="127.0.0.1:0", memory="1MiB", max_objects=1)
            command += [f"--segment={folder / name}", *(each.format(name=name) for each in options)]
            log_path = folder / f"{name}.log"
            with log_path.open("wb") as log:
                process = subprocess.Popen(
                    command, env=environment(), stdout=subprocess.PIPE, stderr=log
                )
            nodes.append(Service(stack.enter_context(process), log_path))
        try:
            for node in nodes:
                node.wait_until_ready()
            yield nodes
        finally:
            for node in nodes:
                node.process.terminate()


def wait_until_whole(node: Service, members: int) -> None:
    def whole() -> bool:
        views = [each["cluster"] for each in node.stats()]
        return len(views) == members and all(
            view["copies_missing"] == view["partitions_repairing"] == 0
            and max(member["partitions"] for member in view["members"]) < 8500 / members
            for view in views
        )

    wait_for(whole)


def fill(node: Service) -> list[dict]:
    """Gives the listing."""
    for key in ["removed", "{tag}removed", *PLAIN, *TAGGED]:
        node("put", key, "--value=overwritten")
        node("put", key, "--value", key, "--keep")
    for key, options in RETAINED.items():
        node("put", key, "--value", key, *options)
    node("rm", "removed", "{tag}removed")
    node("get", "counted")
    wait_for(lambda: any(entry["reads_left"] == 2 for entry in listing(node)))
    return listing(node)


def listing(node: Service) -> list[dict]:
    """With the fields that every release lists."""
    fields = ("key", "key_hex", "size", "version", "keep", "reads_left")
    entries = sorted(json.loads(node("ls", "--json")), key=lambda entry: entry["key"])
    return [{field: entry[field] for field in fields if field in entry} for entry in entries]


def pack(archive: str, folder: Path, segments: tuple[str, ...], facts: dict) -> None:
    (folder / "facts.json").write_text(json.dumps(facts))
    command = ["tar", "--sparse", "--hole-detection=raw", "-czf", archive, "-C", str(folder)]
    subprocess.run([*command, "facts.json", *segments], check=True)


def make(archive: str) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name, new_cluster() as url:
        folder = Path(name)
        with nodes_on(folder, ("lone",)) as (node,):
            facts = {"lone": fill(node)}
        # The third node joins late, so that the records have edits after the first map.
        with ExitStack() as stack:
            first = stack.enter_context(nodes_on(folder, NODES[:2], f"--etcd={url}"))
            facts["cluster"] = fill(first[0])
            stack.enter_context(nodes_on(folder, NODES[2:], f"--etcd={url}"))
            wait_until_whole(first[0], len(NODES))
            for node in first:
                node.process.terminate()
        pack(archive, folder, ("lone", *NODES), facts | {"records": records_in(url)})


if __name__ == "__main__":
    make(sys.argv[1])
