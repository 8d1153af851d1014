"""up, and the commands that manage a cluster."""

import os
import re
import signal

import pytest

from .conftest import LOCAL, complaint, running, wait_for

KEYS = [f"key-{number}" for number in range(20)]


@pytest.fixture
def up(service, tmp_path):
    def start(nodes, *args, env=None, **kwargs):
        variables = {"TMPDIR": str(tmp_path)} | (env or {})
        return service("up", f"--nodes={nodes}", "--memory=16MiB", *args, env=variables, **kwargs)

    return start


def processes(cluster):
    return {
        address: int(pid) for pid, address in re.findall(r"pid (\d+), address (\S+)", cluster.log)
    }


def fill(cluster):
    for key in KEYS:
        cluster("put", key, "--value", key, "--keep")


def assert_filled(cluster):
    assert [cluster("get", key).decode() for key in KEYS] == KEYS


def kill_node(cluster, address):
    pid = processes(cluster)[address]
    os.kill(pid, signal.SIGKILL)
    wait_for(lambda: f"pid {pid} ended by signal 9" in cluster.log)


@pytest.mark.parametrize("nodes", [1, 4])
def test_ready_means_that_placement_has_settled(up, nodes):
    cluster = up(nodes)
    views = [node["cluster"] for node in cluster.stats()]
    assert len(views) == len(cluster.address.split(",")) == nodes
    for view in views:
        assert (view["copies_missing"], view["partitions_repairing"]) == (0, 0)
        shares = [member["partitions"] for member in view["members"]]
        assert sum(shares) == 4096 * min(nodes, 2)
        assert max(shares) < 1.03 * sum(shares) / nodes
    fill(cluster)
    assert_filled(cluster)


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_nothing_outlives_it(up, tmp_path, how):
    cluster = up(2, start_new_session=True)
    pids = processes(cluster).values()
    assert len(pids) == 3
    assert list(tmp_path.iterdir())
    os.killpg(cluster.process.pid, how)
    assert cluster.process.wait() == (-how if how == signal.SIGKILL else 0)
    wait_for(lambda: not any(map(running, pids)) and not list(tmp_path.iterdir()))


def test_it_ignores_variables_meant_for_a_real_deployment(up, segment):
    up(2, env={"LEASEHOLD_SEGMENT": str(segment), "ETCD_NAME": "production"})
    assert not segment.exists()


def test_a_failed_start_says_why_and_cleans_up(tmp_path):
    variables = {"TMPDIR": str(tmp_path)}
    assert "random" in complaint("up", "--memory=16MiB", "--eviction=random", env=variables)
    assert "copies" in complaint("up", "--memory=16MiB", "--nodes=2", "--copies=3", env=variables)
    no_etcd = variables | {"PATH": "/nonexistent"}
    assert "etcd-server" in complaint("up", "--memory=16MiB", env=no_etcd, code=LOCAL)
    assert not list(tmp_path.iterdir())


def test_a_killed_node_shows_as_down_until_it_is_forgotten(up):
    cluster = up(3)
    fill(cluster)
    victim = cluster.address.split(",")[0]
    assert "up" in cluster.complaint("forget", victim)
    kill_node(cluster, victim)
    assert_filled(cluster)
    assert re.search(rf"{victim} +down", cluster("stat").decode())

    def members():
        return next(node["cluster"]["members"] for node in cluster.stats() if node["up"])

    wait_for(lambda: not all(member["up"] for member in members()))
    cluster("forget", victim)
    wait_for(lambda: victim.encode() not in cluster("stat"))
    wait_for(lambda: b"Copies missing: 0." in cluster("stat"))


def test_a_drained_node_can_be_killed_without_loss(up):
    cluster = up(2, "--copies=1")
    fill(cluster)
    first, second = cluster.address.split(",")
    cluster("drain", second, "--no-wait")
    wait_for(lambda: b"drain" in cluster("stat"))
    cluster("drain", second, "--undo")
    wait_for(lambda: b"drain" not in cluster("stat"))
    cluster("drain", first)
    assert re.search(rf"{first} +drained", cluster("stat").decode())
    kill_node(cluster, first)
    assert_filled(cluster)


def test_a_drain_that_cannot_happen_is_refused(up, node):
    cluster = up(2)
    assert "stranger" in cluster.complaint("drain", "stranger")
    assert "too few nodes" in cluster.complaint("drain", cluster.address.split(",")[0])
    assert b"draining" not in cluster("stat")
    assert "cluster" in node.complaint("drain", node.address)


def test_a_node_that_contradicts_its_cluster_exits_with_the_reason(up):
    etcd = re.search(r"etcd: pid \d+, address (\S+)", up(1).log)[1]
    flags = [
        "--listen=127.0.0.1:0",
        "--memory=16MiB",
        "--etcd",
        etcd,
        "--copies=3",
        "--segment=none",
    ]
    assert "copies" in complaint("serve", *flags).splitlines()[-1]
