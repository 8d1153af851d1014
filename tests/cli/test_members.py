"""Operators' slips and changes of plan, on nodes that are started one by one."""

import contextlib
import os
import re
import signal
import socket
import subprocess
from pathlib import Path

import pytest

import leasehold

from .conftest import PATIENCE, complaint, run, wait_for
from .test_cluster import processes


@pytest.fixture
def join(service, serve, tmp_path):
    """Starts a node of a new cluster, on an etcd that `up` provides."""
    lender = service("up", "--nodes=1", "--memory=16MiB", env={"TMPDIR": str(tmp_path)})
    (url,) = re.findall(r"address (http\S+)", lender.log)
    name = f"members-{os.urandom(8).hex()}"
    flags = [f"--etcd={url}", f"--name={name}"]
    run("init", *flags)

    def start(*args, default_segment=False, **kwargs):
        env = {} if default_segment else {"LEASEHOLD_SEGMENT": "none"}
        return serve(*flags, *args, memory="16MiB", env=env, **kwargs)

    start.flags, start.etcd_pid = flags, processes(lender)[url]
    yield start
    for segment in Path("/dev/shm").glob(f"leasehold-{name}-*"):
        segment.unlink()


def test_a_node_with_a_running_members_address_exits_with_the_reason(join):
    member = join("--copies=1")
    flags = ["--listen=127.0.0.1:0", "--memory=16MiB", "--copies=1", "--segment=none", *join.flags]
    assert "--advertise" in complaint("serve", *flags, "--advertise", member.address)


def test_a_node_that_only_advertises_a_stopped_members_address_does_not_replace_it(join, segment):
    member = join("--copies=1", f"--segment={segment}")
    other = join("--copies=1")
    member.process.terminate()
    member.process.wait()
    stranger = join("--copies=1", "--advertise", member.address, wait=False)
    wait_for(lambda: "cannot reach itself" in stranger.log or "DATA LOST" in other.log)
    wait_for(lambda: "no chain waits" in other.log)
    join("--copies=1")  # The editor has had its turn by the time that this one is ready.
    assert "DATA LOST" not in other.log


def test_a_drain_that_would_leave_every_copy_on_one_machine_is_refused(join):
    nodes = [join(f"--host={host}", wait=False) for host in "AAB"]
    for node in nodes:
        node.wait_until_ready()
    assert "too few machines" in nodes[0].complaint("drain", nodes[2].address)
    nodes[0]("drain", nodes[1].address)


def test_ready_and_stat_say_whether_a_rack_may_be_lost(join):
    first, second = (join("--rack=A", wait=False) for _ in range(2))
    for node in first, second:
        node.wait_until_ready()
    wait_for(lambda: "the loss of a rack would lose data" in first.log)
    assert b"NOT SAFE from the loss of a rack: 4096 partitions, since all" in first("stat")
    other = join("--rack=B")
    wait_for(lambda: b"Racks: 2. Any one of them may be lost." in other("stat"))
    assert "too few machines or racks" in first.complaint("drain", other.address)
    flags = (*join.flags, "--memory=16MiB", "--listen=127.0.0.1:0")
    assert "has no --rack" in complaint("serve", *flags)
    assert "with no space" in complaint("serve", *flags, "--rack=a b")


def test_drain_waits_for_a_node_that_restarts_at_another_address(join, spawn, segment):
    flags = ("--copies=1", f"--segment={segment}")
    node = join(*flags, "--repair-rate=64KiB")
    keys = {f"key-{number}": bytes(1000) for number in range(4000)}
    leasehold.Client(node.address).put_many(keys, keep=True)
    other = join("--copies=1", wait=False)
    wait_for(lambda: len(node.stats()) == 2)
    address = node.stats()[1]["address"]
    drain = spawn("drain", "--address", address, node.address, stderr=subprocess.DEVNULL)
    wait_for(lambda: "is draining" in other.log)
    node.process.terminate()
    node.process.wait()
    node = join(*flags, "--repair-rate=1MiB", wait=False)
    assert drain.wait(PATIENCE) == 0
    node.process.kill()
    assert leasehold.Client(address, timeout=3).get_many(keys) == list(keys.values())


def test_a_node_that_has_been_ready_stays_so_while_its_membership_lapses(join):
    node, other = (join("--metrics=127.0.0.1:0", wait=False) for _ in range(2))
    node.wait_until_ready()
    other.process.kill()
    os.kill(join.etcd_pid, signal.SIGSTOP)
    try:
        wait_for(lambda: "\nleasehold_ready 0" in node.http("/metrics")[1])
        assert node.http("/readyz") == (200, "ready\n")
    finally:
        os.kill(join.etcd_pid, signal.SIGCONT)


def start_at(join, addresses, *flags):
    nodes = [
        join(f"--host=h{number}", *flags, listen=address, default_segment=True, wait=False)
        for number, address in enumerate(addresses)
    ]
    for node in nodes:
        node.wait_until_ready()

    def is_whole():
        views = [each["cluster"] for each in nodes[0].stats() if each["up"]]
        return len(views) == len(nodes) and not any(
            view["copies_missing"]
            or view["partitions_repairing"]
            or min(member["partitions"] for member in view["members"]) < 8192 // len(nodes) - 1
            for view in views
        )

    wait_for(is_whole)
    return nodes


def test_a_stopped_cluster_resumes_with_every_object_and_copies_none(join):
    kept = {f"key-{number}": bytes([number % 256]) * number for number in range(600)}
    with contextlib.ExitStack() as held:
        free = [held.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(4)]
        addresses = [f"127.0.0.1:{each.getsockname()[1]}" for each in free]
    nodes = start_at(join, addresses)
    with leasehold.Client(",".join(addresses)) as client:
        client.put_many(kept, keep=True)
        for _ in range(2):
            nodes[0]("stop")
            assert [node.process.wait(PATIENCE) for node in nodes] == [0] * len(nodes)
            nodes = start_at(join, addresses)
            assert client.get_many(list(kept)) == list(kept.values())
            for each in client.stats():
                assert (each["repair_bytes"], each["cluster"]["lost_partitions"]) == (0, 0)


def test_stop_loses_kept_objects_only_when_told_to(join):
    nodes = start_at(join, ["127.0.0.1:0"] * 2, "--segment=none")
    nodes[0]("put", "empty", "--keep", input=b"")
    assert "--force" in nodes[0].complaint("stop")
    nodes[0]("exists", "empty")
    nodes[0]("stop", "--force")
    assert [node.process.wait(PATIENCE) for node in nodes] == [0, 0]


def test_stop_may_lose_objects_that_could_be_evicted(join):
    nodes = start_at(join, ["127.0.0.1:0"] * 2, "--segment=none")
    nodes[0]("put", "plain", "--value", "v")
    nodes[0]("stop")
    assert [node.process.wait(PATIENCE) for node in nodes] == [0, 0]


def test_a_member_on_any_free_port_leaves_no_segment_behind(join):
    (stats,) = join("--copies=1", default_segment=True).stats()
    assert not stats["has_segment"]


def test_stop_says_how_to_stop_a_node_on_its_own(node):
    node("put", "kept", "--keep", "--value", "v")
    assert "SIGTERM" in node.complaint("stop")
