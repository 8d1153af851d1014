import contextlib
import functools
import itertools
import multiprocessing
import os
import re
import sys
from pathlib import Path
from statistics import mean
from types import SimpleNamespace

import pytest
import torch
from grpo import job, trial

import leasehold
from leasehold import local

STEPS, TOKENS = 60, 8
CRASHED = 9


class Bigrams(torch.nn.Embedding):
    def forward(self, tokens, logits_to_keep):
        return SimpleNamespace(logits=super().forward(tokens[:, -logits_to_keep:]))


class EvenTokens:
    learning_rate = 0.1

    def model(self, dtype):
        return Bigrams.from_pretrained(torch.zeros(TOKENS, TOKENS, dtype=dtype), freeze=False)

    def prompt(self, name):
        return [1]

    def reward(self, name, answer):
        return sum(token % 2 == 0 for token in answer) / len(answer)


def test_the_job_keeps_what_it_learnt_through_a_lost_node_and_a_move():
    reports = sorted(trial.run(EvenTokens(), STEPS, limit=64 << 20))
    assert [each.step for each in reports] == sorted([*range(STEPS)] * job.RANKS)
    assert len({each.group for each in reports}) == len(reports)
    resumed = [each.reward for each in reports if each.step >= STEPS // 2]
    assert mean(resumed[: 8 * job.RANKS]) > 0.8  # A new model gets 0.5.


class Totals(EvenTokens):
    def reward(self, name, answer):
        return float(functools.reduce(lambda total, token: total * TOKENS + token, answer))


@pytest.fixture
def node():
    with local.node("64MiB", lease_ttl="1s") as started:
        yield started


def crashes(work, line, *arguments):
    """Runs `work` in a process, which dies as that function is about to run its `line`th line."""

    def trace(frame, event, _):
        if frame.f_code is not work.__code__:
            return None
        if event == "line" and next(lines) == line:
            os._exit(CRASHED)
        return trace

    def run():
        torch.set_num_threads(1)
        torch.seed()
        sys.settrace(trace)
        work(*arguments)

    lines = itertools.count()
    process = multiprocessing.get_context("fork").Process(target=run)
    process.start()
    process.join()
    assert process.exitcode in {0, CRASHED}
    return process.exitcode == CRASHED


def take_groups_after_every_crash(count, workers, take):
    """Each worker crashes at each of its lines in turn. Then they work until `count` are taken."""
    for work, arguments in workers:
        survived_at = next(n for n in itertools.count() if not crashes(work, n, *arguments()))
        assert survived_at > 4
    groups = []
    for _ in range(100 * count):
        for work, arguments in workers:
            work(*arguments())
        with take() as batch:
            groups += batch.values
            batch.done()
        if len(groups) == count:
            return groups
    pytest.fail(f"only {len(groups)} of {count} groups were finished")


def test_the_manuals_example_of_parts_is_right_after_any_crash(node):
    page = (Path(__file__).parents[1] / "docs/guides/queue.md").read_text()
    example, client = {}, leasehold.Client(node.addresses)
    exec(re.search(r"## Items made of parts\n.*?```python\n(.*?)```", page, re.DOTALL)[1], example)
    client.queue("job7/prompts").put_many([(f"g{n // 8}", n % 8, "2+2?") for n in range(16)])
    workers = [
        (example["sample"], lambda: (client, lambda prompt: os.urandom(8).hex())),
        (example["score"], lambda: (client, lambda tokens: tokens[::-1])),
    ]
    for _ in range(8):  # So that the reward worker has something to crash on.
        example["sample"](*workers[0][1]())
    for group in take_groups_after_every_crash(2, workers, lambda: example["next_group"](client)):
        assert sorted(group) == [*"01234567"]
        assert all(each["reward"] == each["tokens"][::-1] for each in group.values())


def test_answers_keep_their_rewards_after_any_crash_of_a_worker(node):
    client, task, steps = leasehold.Client(node.addresses), Totals(), 8
    job.publish(client, task.model(torch.float32), 0)
    for step in range(steps):
        job.ask(client, task, step)

    def for_one_batch():
        return client, task, SimpleNamespace(is_set=iter([False, True]).__next__)

    for _ in range(8 * len(job.ANSWERS)):  # So that the reward worker has something to crash on.
        job.sample(*for_one_batch())
    workers = [(job.sample, for_one_batch), (job.score, for_one_batch)]
    take = functools.partial(
        job.groups(client).take, steps * job.RANKS, reader="train", after=["rewards"]
    )
    for group in take_groups_after_every_crash(steps * job.RANKS, workers, take):
        answers = job.column(group, "tokens")[:, -job.NEW_TOKENS :].tolist()
        assert len(answers) == len(job.ANSWERS) * job.SLICE
        assert group["rewards"].tolist() == [task.reward("", each) for each in answers]


def test_the_job_runs_again_after_a_rank_has_crashed(node, tmp_path):
    endless = job.Job(EvenTokens(), node.addresses, "", 10**9, str(tmp_path))
    with pytest.raises(torch.multiprocessing.ProcessExitedException):
        for report in job.run(endless):
            if report.step == 10:
                with contextlib.suppress(ValueError):
                    min(multiprocessing.active_children(), key=lambda each: each.pid).kill()
    reports = sorted(job.run(endless._replace(last_step=8)))
    assert [each.step for each in reports] == sorted([*range(8)] * job.RANKS)
