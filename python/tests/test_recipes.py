"""Runs the functions in docs/guides/recipes.md, as a reader who pastes them would."""

import contextlib
import importlib
import itertools
import multiprocessing
import random
import re
import sys
import time
import types
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import torch.distributed as dist

import leasehold

PAGE = Path(__file__).parents[2] / "docs/guides/recipes.md"
RANKS = 4


@pytest.fixture
def recipes(tmp_path, monkeypatch):
    code = "\n\n".join(re.findall(r"```python\n(.*?)```", PAGE.read_text(), re.DOTALL))
    (tmp_path / "recipes.py").write_text(code)
    monkeypatch.syspath_prepend(tmp_path)
    yield importlib.import_module("recipes")
    del sys.modules["recipes"]


def run_rank(rank, store, queue):
    dist.init_process_group("gloo", f"file://{store}", rank=rank, world_size=RANKS)
    trained = []
    importlib.import_module("recipes").balanced_step(queue, 64, trained.extend)
    dist.destroy_process_group()
    return [len(value) for value in trained]


def test_balanced_ranks(recipes, client, tmp_path):
    queue, rng = client.queue("q"), random.Random(1)
    sizes = sorted(min(int(rng.lognormvariate(7.3, 1)), 32768) for _ in range(64))
    queue.put_many([bytes(size) for size in sizes])
    with multiprocessing.get_context("spawn").Pool(RANKS) as pool:
        hands = pool.starmap(run_rank, [(n, tmp_path / "store", queue) for n in range(RANKS)], 1)
    assert sorted(itertools.chain(*hands)) == sizes
    assert max(map(sum, hands)) < 1.02 * sum(sizes) / RANKS
    assert queue.stats()["done"] == 64


def test_a_loader_that_stops_early_loses_nothing(recipes, client):
    queue, trained = client.queue("q"), []
    queue.put_many([*range(200)])

    def train_until_40(values):
        if len(trained) == 40:
            raise ZeroDivisionError
        trained.extend(values)

    with pytest.raises(ZeroDivisionError):
        recipes.train_from_loader(queue, 8, train_until_40)
    assert queue.stats()["done"] == 40
    recipes.train_from_loader(queue, 8, trained.extend)
    assert sorted(trained) == [*range(200)]


def test_a_turn_waits_for_room(recipes, client):
    queue = client.queue("q", readers=["play", "train"], max_deliveries=1)
    queue.put(b"prompt", item="episode", part="prompt")
    with contextlib.suppress(leasehold.Full):
        for number in itertools.count():
            client.put(f"other/{number}", bytes(1 << 20), keep=True)
    with ThreadPoolExecutor() as pool:
        turn = pool.submit(recipes.play_one_turn, queue, lambda _: (bytes(2 << 20), 1.0))
        time.sleep(0.5)  # By then, a turn that does not wait has failed.
        client.remove_prefix("other/")
        turn.result()
    assert recipes.take_episodes(queue, 1).names == ["episode"]


def test_epochs(recipes, client):
    queue, trained = client.queue("q"), []
    queue.put_many([*range(20)])
    recipes.train_for_epochs(queue, 20, 8, 3, trained.extend)
    assert [sorted(trained[at : at + 20]) for at in (0, 20, 40)] == [[*range(20)]] * 3
    assert queue.stats()["done"] == 20


def test_multi_turn_episodes(recipes, client):
    queue, lengths = client.queue("q", readers=["play", "train"]), [1, 3, 25]
    queue.put_many(lengths, item=[*map(str, lengths)], part="prompt")
    calls = itertools.count()

    def generate(episode):
        if next(calls) % 4 == 3:
            raise ZeroDivisionError
        return len(episode), 1.0 if len(episode) == episode["prompt"] else None

    while queue.stats("play")["ready"]:
        with contextlib.suppress(ZeroDivisionError):
            recipes.play_one_turn(queue, generate)
    with recipes.take_episodes(queue, 3) as batch:
        found = sorted([*episode.values()] for episode in batch)
        batch.done()
    assert found == [[length, 1.0, *range(1, length + 1)] for length in lengths]
    assert queue.stats()["bytes"] == 0


def test_a_replay_buffer_keeps_the_newest_and_outlives_its_learner(recipes, client):
    queue = client.queue("q")
    buffer = recipes.Replay(queue, 20)
    for start in range(0, 50, 10):
        queue.put_many([*range(start, start + 10)])
        buffer.refresh()
    assert len({*buffer.sample(8)} & {*range(30, 50)}) == 8
    buffer = recipes.Replay(queue, 20)
    buffer.refresh()
    assert sorted(buffer.sample(20)) == [*range(30, 50)]
    assert queue.stats()["done"] == 30


def test_a_bound_on_staleness(recipes, client):
    count, lag, steps = 4, 2, 12
    queue = client.queue("q", max_items=count * (lag + 1))
    policy, lags = types.SimpleNamespace(step=0), []

    def sample(number):
        def generate():
            step = policy.step
            time.sleep(0.1 if number % 10 == 0 else 0)
            return step

        recipes.sample_one(queue, str(number), policy, generate)

    with ThreadPoolExecutor(16) as pool:
        samples = pool.map(sample, range(count * steps))
        for _ in range(steps):
            recipes.train_one_step(
                queue, count, lag, policy, lambda made: lags.extend(policy.step - s for s in made)
            )
        assert len([*samples]) == len(lags) == count * steps
    assert queue.stats()["dropped"] == 0
    assert sum(each > lag for each in lags) <= count  # Only if over a batch of one step straggles.
