"""The commands on jobs, and where their usage shows."""

import json
import re

import pytest

from .conftest import FULL, MIB, MISS, complaint, run


def job(node, verb, *args, **kwargs):
    return run("job", verb, "--address", node.address, *args, **kwargs).stdout.decode()


@pytest.fixture(params=["node", "cluster"])
def nodes(request, service, serve, tmp_path):
    if request.param == "node":
        return serve()
    return service("up", "--nodes=2", "--memory=32MiB", env={"TMPDIR": str(tmp_path)})


def test_a_job_is_created_shown_and_removed(nodes):
    job(nodes, "create", "job7/", "--limit=3MiB", "--idle-ttl=1h")
    nodes("put", "job7/a", "--keep", input=bytes(2 * MIB))
    assert "job 'job7/'" in nodes.complaint("put", "job7/b", input=bytes(2 * MIB), code=FULL)
    listed = json.loads(job(nodes, "ls", "--json"))["job7/"]
    assert (listed["limit"], listed["used_bytes"], listed["idle_ttl"]) == (3 * MIB, 2 * MIB, 3600)
    for text in job(nodes, "ls"), nodes("stat").decode(), nodes("top", "--count=1").decode():
        assert re.search(r"^job7/ +open +3 MiB +2 MiB", text, re.MULTILINE)
    job(nodes, "create", "job8/", "--limit=1TiB")
    assert re.search(r"^job8/ +overcommitted", nodes("stat").decode(), re.MULTILINE)
    job(nodes, "rm", "job7/")
    job(nodes, "rm", "job7/", code=MISS)
    assert not nodes("ls")


def test_a_job_needs_a_limit(node):
    for flags in [], ["--limit=0"]:
        assert "limit" in complaint("job", "create", "--address", node.address, "a/", *flags)


def test_a_lone_node_keeps_its_jobs_in_its_segment(serve, segment):
    first = serve(f"--segment={segment}")
    secret = job(first, "create", "a/", "--limit=1MiB")
    first("put", "a/1", "--keep", input=bytes(MIB))
    first.process.kill()
    first.process.wait()
    second = serve(f"--segment={segment}", "--metrics=127.0.0.1:0")
    assert "job 'a/'" in second.complaint("put", "a/2", "--value=x", code=FULL)
    assert f'leasehold_job_used_bytes{{prefix="a/"}} {MIB}' in second.http("/metrics")[1]
    assert job(second, "create", "a/", "--limit=1MiB") == secret
