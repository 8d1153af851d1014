"""Runs the functions in docs/recipes.md, as a reader who pastes them would."""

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

PAGE = Path(__file__).parents[2] / "docs/recipes.md"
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


def test_epochs(recipes, client):
    queue, trained = client.queue("q"), []
    queue.put_many([*range(20)])
    recipes.train_for_epochs(queue, 20, 8, 3, trained.extend)
    assert [sorted(trained[at : at + 20]) for at in (0, 20, 40)] == [[*range(20)]] * 3
    assert queue.stats()["done"] == 20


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
