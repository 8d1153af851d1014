import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch

import leasehold
from leasehold import _arrays, _weight_reader, _weight_writer, local, weights
from tests.ports import unassigned_port
from tests.processes import pause
from waiting import total, until, until_total


def state_of(step, arrays=8, size=1000):
    return {"step": step, **{f"layer{i}": np.full(size, step) for i in range(arrays)}}


def steps_in(state):
    return {int(step) for value in state.values() for step in np.unique(value)}


def sets_in(client):
    return {info.key.split("/")[2] for info in client.scan("policy/.sets/")}


def once_held(action):
    """A group of one rank, which does `action` when a fetch first holds a set and is to read it."""
    actions = [action]
    return lambda vote: [actions and actions.pop()(), vote][1:]


def test_a_model_is_filled_in_place_whatever_the_shard_size(any_client, monkeypatch):
    monkeypatch.setattr(weights, "_SHARD_BYTES", 100)
    monkeypatch.setattr(_weight_reader, "BATCH_BYTES", 300)
    monkeypatch.setattr(_weight_writer, "BATCH_BYTES", 300)

    def make():
        model = torch.nn.Sequential(torch.nn.Conv2d(3, 8, 3), torch.nn.BatchNorm2d(8)).bfloat16()
        model.register_buffer("empty", torch.empty(0))
        return model.to(memory_format=torch.channels_last)

    trainer, sampler = make(), make()
    version = weights.publish(any_client, "policy", trainer.state_dict())
    assert weights.fetch(any_client, "policy", into=sampler.state_dict()).version == version
    for state in [sampler.state_dict(), weights.fetch(any_client, "policy").state]:
        torch.testing.assert_close(state, trainer.state_dict(), rtol=0, atol=0)


def test_into_may_be_a_part_and_must_match(client):
    weights.publish(client, "policy", state_of(5, arrays=2))
    part = {"layer1": np.zeros(1000, int)}
    state = weights.fetch(client, "policy", into=part).state
    assert (state["step"], state["layer0"], steps_in(part)) == (5, None, {5})
    assert state["layer1"] is part["layer1"]
    for wrong in [
        {"layer1": np.zeros(999, int)},
        {"layer1": np.zeros(1000, bool)},
        {"x": np.zeros(1)},
    ]:
        with pytest.raises(leasehold.InvalidArgument):
            weights.fetch(client, "policy", into=wrong)


def test_a_reader_waits_for_a_newer_version(client):
    assert weights.fetch(client, "policy", wait=0.01) is None
    version = 0
    with ThreadPoolExecutor() as pool:
        for step in range(3):
            fetch = pool.submit(weights.fetch, client, "policy", newer_than=version, wait=60)
            until_total(client, "key_waiters", 1)
            version = weights.publish(client, "policy", state_of(step))
            assert (fetch.result().version, steps_in(fetch.result().state)) == (version, {step})
    assert weights.fetch(client, "policy", newer_than=version) is None
    assert weights.fetch(client, "policy", newer_than=-1).version == version


def test_readers_never_mix_versions_under_two_publishers(client):
    weights.publish(client, "policy", state_of(0))
    done = threading.Event()

    def publish(steps):
        for step in steps:
            weights.publish(client, "policy", state_of(step))

    def read():
        version = 0
        while not done.is_set():
            found = weights.fetch(client, "policy")
            assert len(steps_in(found.state)) == 1
            assert found.version >= version
            version = found.version

    with ThreadPoolExecutor(4) as pool:
        readers = [pool.submit(read) for _ in range(2)]
        publishers = [pool.submit(publish, range(first, 200, 2)) for first in (1, 2)]
        failures = [job.exception() for job in publishers]
        done.set()
        assert failures + [job.exception() for job in readers] == [None] * 4
    assert len(sets_in(client)) == 1
    weights.remove(client, "policy")
    until_total(client, "objects", 0)


def test_an_overtaken_reader_gets_the_whole_set_that_it_holds(client):
    weights.publish(client, "policy", state_of(1))
    slow = once_held(lambda: weights.publish(client, "policy", state_of(2)))
    assert steps_in(weights.fetch(client, "policy", group=slow).state) == {1}


def test_a_set_that_does_not_fit_leaves_the_old_one_and_nothing_else(client):
    weights.publish(client, "policy", state_of(1, size=600_000))
    with pytest.raises(leasehold.Full):
        weights.publish(client, "policy", state_of(2, size=600_000))
    assert len(sets_in(client)) == 1
    assert steps_in(weights.fetch(client, "policy").state) == {1}


def test_a_dead_publishers_replacement_needs_room_for_only_two_sets(client):
    size = 440_000  # The node has room for 2.4 sets.
    weights.publish(client, "policy", state_of(1, size=size))

    def write_stream(writer, arrays):
        for array in arrays:
            _weight_writer.write_stream(writer, [array])
            if total(client, "payload_bytes") > 1.8 * 64 * size:
                os._exit(0)

    if (pid := os.fork()) == 0:
        try:
            weights.write_stream = write_stream
            weights.publish(client, "policy", state_of(2, size=size))
        finally:
            os._exit(1)
    assert os.waitpid(pid, 0)[1] == 0
    assert len(sets_in(client)) == 2
    assert steps_in(weights.fetch(client, "policy").state) == {1}
    weights.publish(client, "policy", state_of(3, size=size))
    assert steps_in(weights.fetch(client, "policy").state) == {3}


def test_a_lost_shard_or_a_foreign_key_is_an_error(client):
    weights.publish(client, "policy", state_of(1))
    client.remove(next(client.scan("policy/.sets/")).key)
    with pytest.raises(leasehold.Unavailable, match="lost a shard"):
        weights.fetch(client, "policy")
    client.put("other", b"something else")
    with pytest.raises(leasehold.InvalidArgument):
        weights.publish(client, "other", state_of(1))
    assert client.get("other") == b"something else"


def test_a_fetch_whose_leases_cannot_be_renewed_starts_again():
    with local.node("16MiB", lease_ttl="1s") as node:
        client = leasehold.Client(node.addresses)
        version = weights.publish(client, "policy", state_of(1))
        votes = []

        def freeze_the_node_once(vote):
            if not votes:
                pause(node.pids[0])
                time.sleep(2.1)  # A renewal that was on its way runs out too.
                os.kill(node.pids[0], signal.SIGCONT)
            votes.append(vote)
            return [vote]

        assert steps_in(weights.fetch(client, "policy", group=freeze_the_node_once).state) == {1}
        assert votes == [version, False, version, True]


def test_a_read_longer_than_the_ttl_renews_its_leases(monkeypatch):
    monkeypatch.setattr(weights, "_SHARD_BYTES", 16000)
    monkeypatch.setattr(_weight_reader, "BATCH_BYTES", 1)
    with local.node("16MiB", lease_ttl="1s") as node:
        client = leasehold.Client(node.addresses)
        version = weights.publish(client, "policy", state_of(1, arrays=16))
        votes, assign = [], _arrays.assign

        def dawdle(*arguments):
            clock = client.lease("policy")
            until(lambda: clock.remaining < 0.85)
            assign(*arguments)

        monkeypatch.setattr(_arrays, "assign", dawdle)
        into = {name: np.zeros(1000) for name in state_of(1, arrays=16) if name != "step"}
        weights.fetch(client, "policy", into=into, group=lambda vote: votes.append(vote) or [vote])
        assert steps_in(into) == {1}
        assert votes == [version, True]
        assert total(client, "renewals") > 0


def test_a_fetch_survives_the_death_of_a_node_that_it_leased_from(monkeypatch):
    monkeypatch.setattr(weights, "_SHARD_BYTES", 8000)
    with local.cluster(3, "32MiB") as cluster:
        client = leasehold.Client(cluster.addresses)
        weights.publish(client, "policy", state_of(1, arrays=64))
        unlucky = once_held(lambda: os.kill(cluster.pids[0], signal.SIGKILL))
        assert steps_in(weights.fetch(client, "policy", group=unlucky).state) == {1}
        weights.publish(client, "policy", state_of(2, arrays=64))
        assert steps_in(weights.fetch(client, "policy").state) == {2}
        assert len(sets_in(client)) == 1


def test_a_publisher_goes_round_a_node_that_hangs(monkeypatch):
    def write_stream(*arguments):
        pause(cluster.pids[0])
        resume = threading.Timer(1.2, os.kill, (cluster.pids[0], signal.SIGCONT))
        resume.start()
        _weight_writer.write_stream(*arguments)
        resume.join()

    monkeypatch.setattr(weights, "_SHARD_BYTES", 4000)
    with local.cluster(6, "16MiB") as cluster:
        client = leasehold.Client(cluster.addresses)
        monkeypatch.setattr(weights, "write_stream", write_stream)
        weights.publish(client, "policy", state_of(1, arrays=64))
        spares = {info.key for info in client.scan("policy/.sets/") if "~" in info.key}
        moved = [key for key in spares if key.split("/")[-1].encode() in client.get("policy")]
        assert moved
        # A put under the first key may be stuck, so a reader must not so much as look there.
        client.put_many({key.split("~")[0]: bytes(4000) for key in moved})
        assert steps_in(weights.fetch(client, "policy").state) == {1}
        weights.remove(client, "policy")
        assert not sets_in(client)


def test_a_manifest_that_lands_after_a_removal_brings_nothing_back(client):
    weights.publish(client, "policy", state_of(1))
    manifest = client.get("policy")
    weights.remove(client, "policy")
    client.put("policy", manifest, keep=True)
    assert weights.fetch(client, "policy") is None


def test_a_set_published_by_the_first_release_is_read_and_replaced(client):
    stored = {
        "policy/.sets/d41ac029854f0e08/0.0": b"\x01\x02\x03",
        "policy/.slots/0": b'["policy", "d41ac029854f0e08", 33554432, [3]]',
        "policy": b'["leasehold.weights/1", ["policy", "d41ac029854f0e08", 33554432, [3]], '
        b'[{"dict": [["bias", {"array": 0}]]}, [["numpy", "\'|u1\'", [3], 3]]]]',
    }
    client.put_many(stored, keep=True)
    assert weights.fetch(client, "policy").state["bias"].tolist() == [1, 2, 3]
    weights.publish(client, "policy", state_of(2))
    assert len(sets_in(client)) == 1


def test_a_first_release_set_may_hold_what_only_pythons_json_allows(client):
    name, record = 'a\udc80"', rb'["a\udc80\"", "d41ac029854f0e08", 4, []]'
    manifest = b'["leasehold.weights/1", %s, [{"list": [Infinity]}, []]]' % record
    client.put_many({name: manifest, f"{name}/.slots/0": record}, keep=True)
    assert weights.fetch(client, name).state == [float("inf")]


def test_a_file_from_the_command_line_comes_as_an_array_of_bytes():
    with local.node("16MiB") as node:
        client = leasehold.Client(node.addresses)

        def run(action, **options):
            command = [local._command(), "weights", action, "policy", "-a", node.addresses]
            return subprocess.run(command, capture_output=True, check=False, **options)

        value = os.urandom(1_000_000)
        version = int(run("publish", input=value).stdout)
        found = weights.fetch(client, "policy")
        assert (found.version, found.state.tobytes()) == (version, value)
        weights.publish(client, "policy", state_of(1))
        assert (run("fetch").returncode, run("fetch").stdout) == (2, b"")


def test_a_sampler_gets_the_new_weights_though_their_version_is_lower(client):
    version = weights.publish(client, "policy", state_of(1))
    from_before_a_rebuild = version + (1 << 44)
    found = weights.fetch(client, "policy", newer_than=from_before_a_rebuild)
    assert (found.version, steps_in(found.state)) == (version, {1})
    assert weights.fetch(client, "policy", newer_than=found.version) is None


def test_a_sampler_follows_a_cluster_that_is_rebuilt_at_the_same_addresses():
    port = unassigned_port()
    with local.cluster(1, "16MiB", copies=1, port=port) as first:
        sampler = leasehold.Client(first.addresses)
        until(lambda: sampler.stats()[0]["uptime_seconds"] >= 3)
        version = weights.publish(sampler, "policy", state_of(1))
    with local.cluster(1, "16MiB", copies=1, port=port) as second:
        weights.publish(leasehold.Client(second.addresses), "policy", state_of(2))
        found = weights.fetch(sampler, "policy", newer_than=version, wait=5)
        assert steps_in(found.state) == {2}


@pytest.mark.parametrize("contiguous", [True, False])
def test_a_fetch_between_forward_and_backward_makes_backward_raise(client, contiguous):
    model = torch.nn.Linear(4, 4)
    if not contiguous:
        model.weight.data = model.weight.data.t()
    weights.publish(client, "policy", torch.nn.Linear(4, 4).state_dict())
    loss = model(torch.ones(1, 4, requires_grad=True)).sum()
    weights.fetch(client, "policy", into=model.state_dict())
    with pytest.raises(RuntimeError, match="modified by an inplace operation"):
        loss.backward()


def without_storage():
    tensor = torch.zeros(4)
    tensor.untyped_storage().resize_(0)
    return tensor


def read_only():
    array = np.zeros(4, np.float32)
    array.flags.writeable = False
    return array


@pytest.mark.parametrize(
    "unfillable",
    [
        lambda: torch.zeros(4, device="meta"),
        lambda: torch.zeros(1).expand(4),
        without_storage,
        read_only,
    ],
)
def test_a_target_that_cannot_hold_the_weights_is_refused_before_any_is_written(client, unfillable):
    bad = unfillable()
    like = torch.ones(4) if torch.is_tensor(bad) else np.ones(4, np.float32)
    weights.publish(client, "policy", {"good": torch.ones(4), "bad": like})
    into = {"good": torch.zeros(4), "bad": bad}
    with pytest.raises((leasehold.InvalidArgument, TypeError), match="bad"):
        weights.fetch(client, "policy", into=into)
    assert not into["good"].any()


def test_a_confirmed_set_of_the_first_format_is_read_in_slices_and_freed(client):
    record = b'["policy", "d41ac029854f0e08", 4, [6, 0]]'
    layout = (
        b'[{"dict": [["w", {"array": 0}], ["none", {"array": 1}]]}, '
        b'[["numpy", "\'|u1\'", [2, 3], 6], ["torch", "float32", [0], 0]]]'
    )
    manifest = b'["leasehold.weights/1", %s, %s]' % (record, layout)
    version = client.put("policy", manifest, keep=True)
    stored = {
        "policy/.sets/d41ac029854f0e08/0.0": b"\x01\x02\x03\x04",
        "policy/.sets/d41ac029854f0e08/0.1": b"\x05\x06",
        "policy/.slots/0": record,
        "policy/.exists/d41ac029854f0e08": b"",
        "policy/.verdict/d41ac029854f0e08": b"[%d, %s]" % (version, layout),
    }
    client.put_many(stored, keep=True)
    columns = weights.Shard(np.zeros((2, 2), int), (2, 3), (0, 1))
    found = weights.fetch(client, "policy", into={"w": columns})
    assert (found.version, found.step, columns.data.tolist()) == (version, None, [[2, 3], [5, 6]])
    weights.publish(client, "policy", state_of(2))
    assert not [info for info in client.scan("policy") if "d41ac029854f0e08" in info.key]
