from statistics import mean
from types import SimpleNamespace

import torch
from grpo import job, trial

STEPS, TOKENS = 60, 8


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
