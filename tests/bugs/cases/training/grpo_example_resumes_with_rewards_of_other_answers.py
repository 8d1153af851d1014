"""The samplers and the reward worker of examples/grpo run unchanged, and go on during a save, as
they do there. The save is loaded on another node, where new workers finish it. Looks for a group
whose rewards are not those of its answers. --control has the workers end before the save.
"""

import multiprocessing
import sys
import time
from types import SimpleNamespace

import torch

import leasehold
from tests.bugs import rig

sys.path.insert(0, "examples")
from grpo import job

ROUNDS, STEPS, TOKENS = 30, 60, 100
FORK = multiprocessing.get_context("fork")


class Bigrams(torch.nn.Embedding):
    def forward(self, tokens, logits_to_keep):
        return SimpleNamespace(logits=super().forward(tokens[:, -logits_to_keep:]))


class Sums:
    def model(self, dtype):
        return Bigrams.from_pretrained(torch.zeros(TOKENS, TOKENS, dtype=dtype))

    def prompt(self, name):
        return [1]

    def reward(self, name, answer):
        return float(sum(answer))


def work(role, address, finished):
    torch.seed()
    role(leasehold.Client(address), task, finished)


def start_workers(node):
    """Gives a function that has them end."""
    finished, roles = FORK.Event(), [job.sample] * job.SAMPLERS + [job.score]
    workers = [FORK.Process(target=work, args=(role, node.address, finished)) for role in roles]
    for worker in workers:
        worker.start()
    return lambda: [finished.set(), *(worker.join() for worker in workers)]


def is_mixed(group):
    answers = job.column(group, "tokens")[:, -job.NEW_TOKENS :]
    return answers.sum(1).tolist() != group["rewards"].tolist()


task, folder, first, second = Sums(), rig.folder(), rig.Node(64), rig.Node(64)
c, other, count, mixed = first.client(), second.client(), STEPS * job.RANKS, []
for _ in range(ROUNDS):
    c.remove_prefix(job.PREFIX)
    job.publish(c, task.model(torch.float32), 0)
    for step in range(STEPS):
        job.ask(c, task, step)
    scored_before = job.groups(c).stats("score")["done"]
    end_workers = start_workers(first)
    while job.groups(c).stats("score")["done"] < scored_before + 5:
        time.sleep(0.005)
    if rig.CONTROL:
        end_workers()
    c.save(job.PREFIX, folder)
    end_workers()
    other.load(folder, replace=True)
    end_workers = start_workers(second)
    with job.groups(other).take(
        count, at_least=count, wait=20, reader="train", after=["rewards"]
    ) as batch:
        if len(batch) != count:
            rig.verdict(True, f"only {len(batch)} of {count} groups were finished")
        mixed.append(sum(map(is_mixed, batch)))
        batch.done()
    end_workers()
rig.verdict(
    any(mixed), f"{sum(map(bool, mixed))} of {ROUNDS} resumes gave {sum(mixed)} mixed groups"
)
