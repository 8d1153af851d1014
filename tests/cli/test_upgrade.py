"""The segments and etcd records of each earlier release open whole."""

import json
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import pytest

import leasehold
from leasehold import tensors, weights

from . import calm_release as calm
from . import job_release as job
from . import one_copy_release as one_copy
from . import outage_release as outage
from . import saved_release as saved
from .conftest import MISS, PATIENCE, ROOT, wait_for
from .loaded_release import value_of
from .releases import (
    NODES,
    PLAIN,
    TAGGED,
    call_etcd,
    etcd,
    listing,
    new_cluster,
    nodes_on,
    wait_until_whole,
)

BEFORE_GROUPS = ["9552bd5", "dfb6289"]
WITH_GROUPS = ["295c2d8", "c24f6d1", "22cea20", "3f245ef", "5f1b319"]
WITH_SAVES = ["22cea20-with-a-save", "3f245ef-with-a-save", "5f1b319-with-a-save"]
UNDER_LOAD = [
    "dfb6289-under-load",
    "295c2d8-under-load",
    "3f245ef-under-load",
    "5f1b319-under-load",
]
IN_AN_OUTAGE = ["c24f6d1-in-an-outage", "3f245ef-in-an-outage", "5f1b319-in-an-outage"]
WITH_ONE_COPY = ["5f1b319-with-one-copy"]
GROUP = [f"new/{{tag}}/{number}" for number in range(24)]


@pytest.fixture(params=BEFORE_GROUPS + WITH_GROUPS)
def folder(request):
    archive = ROOT / "tests" / "fixtures" / f"release-{request.param}.tar.gz"
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        subprocess.run(["tar", "--no-same-owner", "-xzf", archive, "-C", name], check=True)
        yield Path(name)


@pytest.fixture
def facts(folder):
    return json.loads((folder / "facts.json").read_text())


@pytest.fixture
def cluster(folder, facts):
    """Call it to start the old cluster's nodes."""
    with etcd() as url:
        for record in facts["records"]:
            assert call_etcd(url, "put", record)
        yield lambda names=NODES, *more: nodes_on(folder, names, f"--etcd={url}", *more)


def assert_holds(node, entries):
    assert listing(node) == entries
    for entry in entries:
        if entry["reads_left"] == 0:
            assert node("get", entry["key"]).decode() == entry["key"]


def use_old_keys(node, entries):
    for _ in range(2):
        assert node("get", "counted") == b"counted"
    wait_for(lambda: not node("ls", "counted"))
    node("put", TAGGED[0], "--value=newer")
    assert node("get", TAGGED[0]) == b"newer"
    (old,) = (entry for entry in entries if entry["key"] == TAGGED[0])
    (new,) = json.loads(node("ls", "--json", TAGGED[0]))
    assert new["version"] > old["version"]
    node("rm", *TAGGED)
    node("get", TAGGED[0], code=MISS)
    assert not node("ls", "old/")


def assert_has_the_items(queue):
    with queue.take(len(job.ITEMS) + 1, at_least=len(job.ITEMS), wait=PATIENCE) as batch:
        assert sorted(zip(batch.steps, batch.values, strict=True)) == [*job.ITEMS.items()]
        assert all(batch.done())


def assert_has_the_ready_and_set_aside_items(client):
    queue = client.queue(job.QUEUE, max_deliveries=calm.DELIVERIES)
    assert_has_the_items(queue)
    wait_for(lambda: queue.stats()["set_aside"] == len(calm.SET_ASIDE))
    taken = [wait_for(lambda: queue.take(set_aside=True)) for _ in calm.SET_ASIDE]
    assert sorted(value for batch in taken for value in batch) == calm.SET_ASIDE


def assert_has_the_saved_job(client):
    assert client.get_many(saved.KEPT) == [key.encode() for key in saved.KEPT]
    assert [info.key for info in client.scan(f"{saved.JOB}kept/") if not info.keep] == []
    assert_reads_left(client, {saved.JOB + k: n - done for k, (n, done) in calm.COUNTED.items()})
    assert_has_the_ready_and_set_aside_items(client)

    saved.put_parts(client, "done", *saved.PARTS)  # Its name shuts these out.
    saved.put_parts(client, "unfinished", "reward")
    queue = client.queue(saved.QUEUE)
    with queue.take(3, at_least=2, wait=PATIENCE) as batch:
        assert (sorted(batch.names), batch.steps) == (["unfinished", "whole"], [7, 7])
        assert batch.values == [saved.PARTS] * 2 and all(batch.done())
    assert not queue.take(wait=0.5)

    old = weights.fetch(client, job.WEIGHTS)
    assert old.step == saved.STEPS - 1
    np.testing.assert_equal(old.state, saved.state_at(old.step))
    for step in saved.STEPS, saved.STEPS + 1:
        weights.publish(client, job.WEIGHTS, saved.state_at(step), step=step, deltas=8)
    weights.fetch(client, job.WEIGHTS, into=old.state, newer_than=old.version)
    np.testing.assert_equal(old.state, saved.state_at(step))


def assert_has_placed_values_and_readers_items(client, facts):
    for values, gets in (facts["kept"], 1), (facts["counted"], 2):
        for _ in range(gets):
            assert client.get_many(values) == [value.encode() for value in values.values()]
    assert not any(client.get_many(facts["counted"]))
    for key in facts["packed"]:
        np.testing.assert_equal(tensors.get(client, key), one_copy.ROLLOUT)

    for kind in one_copy.COPIES:
        plain, shared = one_copy.plain_queue(client, kind), one_copy.shared_queue(client, kind)
        with plain.take(9, at_least=len(one_copy.ITEMS), wait=PATIENCE) as batch:
            assert sorted(batch.values) == one_copy.ITEMS and all(batch.done())
        assert not shared.put(b"again", item="done", part="tokens", step=3)
        with shared.take(9, reader="reward", wait=PATIENCE) as batch:
            assert batch.names == ["new"] and all(batch.done(add={"reward": [b"1"]}))
        with shared.take(9, at_least=2, reader="train", after=["reward"], wait=PATIENCE) as batch:
            assert dict(zip(batch.names, batch.values, strict=True)) == {
                "scored": {"tokens": b"scored", "reward": b"0.5"},
                "new": {"tokens": b"new", "reward": b"1"},
            }


def assert_reads_left(client, counts):
    for key, left in counts.items():
        assert [client.get(key) for _ in range(left + 1)] == [*[key.encode()] * left, None]


def forget_the_rest(nodes):
    """A partition waits for its whole last chain."""

    def members(up):
        view = next(each["cluster"] for each in nodes[0].stats() if "cluster" in each)
        return [each["id"] for each in view["members"] if each["up"] == up]

    wait_for(lambda: len(members(up=True)) == len(nodes))
    for absent in members(up=False):
        nodes[0]("forget", absent)


def is_grouping(node):
    return node.figure("cluster")["groups"]


def test_a_lone_node_keeps_every_object(folder, facts):
    for _ in range(2):
        with nodes_on(folder, ("lone",)) as (node,):
            assert_holds(node, facts["lone"])
    with nodes_on(folder, ("lone",)) as (node,):
        use_old_keys(node, facts["lone"])


@pytest.mark.parametrize("folder", BEFORE_GROUPS, indirect=True)
def test_a_cluster_keeps_every_object_and_groups_keys_once_none_would_move(cluster, facts):
    with cluster() as nodes:
        wait_until_whole(nodes[0], len(NODES))
        assert not is_grouping(nodes[0])
        assert_holds(nodes[0], facts["cluster"])
        use_old_keys(nodes[0], facts["cluster"])
        left = listing(nodes[0])
    with cluster() as nodes:
        wait_until_whole(nodes[0], len(NODES))
        assert is_grouping(nodes[0])
        assert_holds(nodes[0], left)
        before = [each["objects"] for each in nodes[0].stats()]
        for key in GROUP:
            nodes[0]("put", key, "--value", key)
        after = [each["objects"] for each in nodes[0].stats()]
        assert sorted(b - a for a, b in zip(before, after, strict=True)) == [0, *[len(GROUP)] * 2]
        left = listing(nodes[0])
    with cluster() as nodes:
        wait_until_whole(nodes[0], len(NODES))
        assert_holds(nodes[0], left)


@pytest.mark.parametrize("folder", BEFORE_GROUPS, indirect=True)
def test_a_cluster_keeps_tagged_keys_when_a_node_is_missing_at_the_upgrade(cluster):
    with cluster(NODES[:2]) as nodes:
        forget_the_rest(nodes)
        for key in PLAIN + TAGGED:
            assert nodes[0]("get", key).decode() == key
        assert not is_grouping(nodes[0])


def test_a_node_that_missed_the_upgrade_rejoins_with_its_data(cluster, facts):
    with cluster(NODES[:2]):
        pass
    with cluster() as nodes:
        wait_until_whole(nodes[0], len(NODES))
        assert_holds(nodes[0], facts["cluster"])


@pytest.mark.parametrize("folder", UNDER_LOAD, indirect=True)
@pytest.mark.parametrize("first", [NODES, NODES[::2]])
def test_a_cluster_that_was_killed_under_load_keeps_what_it_acknowledged(cluster, facts, first):
    def found_on(node):
        with leasehold.Client(node.address, timeout=PATIENCE) as client:
            leases = client.lease_many(list(facts["allowed"]))
            values = [lease and lease.read() for lease in leases]
            for lease in filter(None, leases):
                lease.release_unread()
        return dict(zip(facts["allowed"], values, strict=True))

    with cluster(first) as nodes:
        forget_the_rest(nodes)
        found = found_on(nodes[0])
    for key, numbers in facts["allowed"].items():
        assert found[key] in [None if n is None else value_of(key, n) for n in numbers], key
    with cluster() as nodes:
        wait_until_whole(nodes[0], len(NODES))
        for key, value in found_on(nodes[1]).items():
            assert value == found[key] or (value is None and "evict" in key), key


@pytest.mark.parametrize("folder", WITH_GROUPS, indirect=True)
@pytest.mark.parametrize("first", [NODES, NODES[:2]])
def test_a_cluster_with_groups_keeps_every_object(cluster, facts, first):
    with cluster(first) as nodes:
        forget_the_rest(nodes)
        for key in PLAIN + TAGGED:
            assert nodes[0]("get", key).decode() == key
    with cluster() as nodes:
        wait_until_whole(nodes[0], len(NODES))
        assert is_grouping(nodes[0])
        assert_holds(nodes[0], facts["cluster"])
        use_old_keys(nodes[0], facts["cluster"])


@pytest.mark.parametrize("folder", ["295c2d8-in-a-job"], indirect=True)
def test_a_job_finds_its_queue_its_weights_and_its_remaining_reads(cluster, facts):
    with cluster() as nodes, leasehold.Client(nodes[0].address, timeout=PATIENCE) as client:
        wait_until_whole(nodes[0], len(NODES))
        new = weights.fetch(client, job.WEIGHTS)
        assert (new.version, new.step, new.metadata) == (facts["version"], 41, {"loss": 0.5})
        assert new.state.keys() == job.STATE.keys()
        assert all((new.state[name] == array).all() for name, array in job.STATE.items())
        assert weights.publish(client, job.WEIGHTS, job.STATE, step=42) > new.version

        assert_has_the_items(client.queue(job.QUEUE))
        assert_reads_left(client, {key: n - done for key, (n, done, _) in job.COUNTED.items()})


@pytest.mark.parametrize("folder", ["c24f6d1-after-a-job"], indirect=True)
def test_set_aside_items_stay_so_and_sharded_weights_are_whole(cluster, facts):
    with cluster() as nodes, leasehold.Client(nodes[0].address, timeout=PATIENCE) as client:
        wait_until_whole(nodes[0], len(NODES))
        for name, version in facts["versions"].items():
            new = weights.fetch(client, name)
            assert (new.version, new.step) == (version, 41)
            np.testing.assert_equal(new.state, job.STATE)

        assert_has_the_ready_and_set_aside_items(client)
        assert_reads_left(client, {key: n - done for key, (n, done) in calm.COUNTED.items()})


@pytest.mark.parametrize("folder", IN_AN_OUTAGE, indirect=True)
@pytest.mark.parametrize("first", [(), outage.NODES[4:]], ids=["together", "last_two_first"])
def test_a_cluster_in_an_outage_keeps_the_writes_and_reads_of_every_layer(cluster, facts, first):
    with cluster(first):
        pass
    with (
        cluster(outage.NODES) as nodes,
        leasehold.Client(nodes[0].address, timeout=PATIENCE) as client,
    ):
        wait_until_whole(nodes[0], len(outage.NODES))
        assert nodes[0].figure("cluster")["lost_partitions"] == 0
        for key, value in zip(outage.KEYS, client.get_many(outage.KEYS), strict=True):
            assert (value and value.decode()) in facts["allowed"][key], key
        assert_reads_left(client, facts["reads_left"])


@pytest.mark.parametrize("folder", WITH_SAVES, indirect=True)
@pytest.mark.parametrize("kind", ["lone", "cluster"])
def test_a_job_keeps_its_settings_its_secret_its_parts_and_its_deltas(cluster, folder, facts, kind):
    with (
        cluster() if kind == "cluster" else nodes_on(folder, ("lone",)) as nodes,
        leasehold.Client(nodes[0].address, timeout=PATIENCE) as operator,
    ):
        if kind == "cluster":
            wait_until_whole(nodes[0], len(NODES))
        assert saved.SETTINGS.items() <= operator.jobs()[saved.JOB].items()
        secret = facts[kind]["secret"]
        with leasehold.Client(nodes[0].address, timeout=PATIENCE, secret=secret) as client:
            with pytest.raises(leasehold.Unauthorized):
                client.put("outside", b"")
            for step, version in enumerate(facts[kind]["versions"][:-1]):
                behind = saved.state_at(step)
                weights.fetch(client, job.WEIGHTS, into=behind, newer_than=version)
                np.testing.assert_equal(behind, saved.state_at(saved.STEPS - 1))
            assert_has_the_saved_job(client)
        assert operator.create_job(saved.JOB, **saved.SETTINGS) == secret


@pytest.mark.parametrize("folder", WITH_SAVES, indirect=True)
def test_a_save_loads_whole_and_can_be_replaced(folder):
    with (
        new_cluster() as url,
        nodes_on(folder, ("new0", "new1", "new2"), f"--etcd={url}") as nodes,
        leasehold.Client(nodes[0].address, timeout=PATIENCE) as client,
    ):
        wait_until_whole(nodes[0], len(nodes))
        client.load(folder / "save")
        client.save(saved.JOB, folder / "save")
        assert_has_the_saved_job(client)
    with (
        nodes_on(folder, ("new",)) as (node,),
        leasehold.Client(node.address, timeout=PATIENCE) as client,
    ):
        client.load(folder / "save")
        assert_has_the_saved_job(client)


@pytest.mark.parametrize("folder", WITH_ONE_COPY, indirect=True)
def test_a_cluster_keeps_values_with_one_copy_and_the_removal_that_a_node_missed(cluster, facts):
    with (
        cluster(NODES, "--host={name}") as nodes,
        leasehold.Client(nodes[0].address, timeout=PATIENCE) as client,
    ):
        wait_for(lambda: not nodes[0].figure("cluster")["single_partitions_unavailable"])
        assert not any(client.get_many(facts["removed"]))
        assert_has_placed_values_and_readers_items(client, facts["cluster"])


@pytest.mark.parametrize("folder", WITH_ONE_COPY, indirect=True)
@pytest.mark.parametrize("source", ["lone", "cluster"])
def test_a_lone_node_and_a_save_keep_values_with_one_copy(folder, facts, source):
    with (
        nodes_on(folder, ("lone" if source == "lone" else "new",)) as (node,),
        leasehold.Client(node.address, timeout=PATIENCE) as client,
    ):
        if source == "cluster":
            client.load(folder / "save")
        assert_has_placed_values_and_readers_items(client, facts[source])
