"""Only `init` founds a cluster."""

import re
import signal
import tempfile
from pathlib import Path

import pytest

from .conftest import PATIENCE, UNAVAILABLE, complaint, run, wait_for
from .releases import NODES, etcd, free_url, nodes_on, records_in


@pytest.fixture
def url():
    with etcd() as started:
        yield started


def keeper(init):
    """The process that `init` has left to wait for the nodes."""
    return int(re.search(rb"process (\d+)", init.stdout)[1])


def has_ended(pid):
    try:
        return not Path(f"/proc/{pid}/cmdline").read_bytes()
    except (FileNotFoundError, ProcessLookupError):
        return True


def test_nodes_say_that_they_await_it_and_a_repeat_changes_nothing(serve, service, url):
    node = serve(f"--etcd={url}", "--copies=1", "--name=mine", "--segment=none", wait=False)
    wait_for(lambda: "run `leasehold init`" in node.log)
    first = keeper(run("init", f"--etcd={url}", "--name=another"))
    assert "epoch" not in node.log
    assert b"is founded" in run("init", f"--etcd={url}", "--name=mine").stdout
    node.wait_until_ready()
    node("put", "key", "--value=kept")
    records = records_in(url)
    assert b"exists already" in run("init", f"--etcd={url}", "--name=mine").stdout
    assert records_in(url) == records
    again = ["init", f"--etcd={url}", "--name=another", "--wait"]
    waiting = service(*again, wait=False)
    wait_for(lambda: records_in(url) != records)
    serve(f"--etcd={url}", "--copies=1", "--name=another", "--segment=none")
    assert waiting.process.wait(PATIENCE) == 0
    wait_for(lambda: has_ended(first))
    assert node("get", "key") == b"kept"


def test_it_may_come_first_and_reads_a_nodes_file(serve, url, tmp_path):
    config = tmp_path / "node.toml"
    config.write_text(f'etcd = ["{free_url()}", "{url}"]\nname = "mine"\ncopies = 1')
    left = keeper(run("init", f"--config={config}"))
    serve(f"--config={config}", "--segment=none")
    wait_for(lambda: has_ended(left))


def test_it_waits_for_etcd_until_told_not_to(service):
    nowhere = f"--etcd={free_url()}"
    assert "gave up" in complaint("init", nowhere, "--timeout=200ms", code=UNAVAILABLE)
    waiting = service("init", nowhere, wait=False)
    wait_for(lambda: "waiting" in waiting.log)
    waiting.process.send_signal(signal.SIGINT)
    assert waiting.process.wait(PATIENCE) == 130


def test_bad_settings_are_refused_at_once():
    assert "--etcd" in complaint("init")
    assert "name" in complaint("init", f"--etcd={free_url()}", "--name=a/b")


def test_it_founds_nothing_beside_an_older_cluster(serve, url):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder, etcd() as empty:
        run("init", f"--etcd={url}")
        with nodes_on(Path(folder), NODES[:2], f"--etcd={url}") as nodes:
            nodes[0]("put", "key", "--value=kept")
        assert b"exists already" in run("init", f"--etcd={empty},{url}").stdout
        flags = [f"--etcd={empty}", f"--segment={folder}/{NODES[0]}", "--max-objects=1"]
        member = serve(*flags, memory="1MiB", wait=False)
        wait_for(lambda: "wait to hear from" in member.log)
        assert "older cluster" in complaint("init", f"--etcd={empty}")
        assert records_in(empty) == []
