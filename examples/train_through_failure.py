"""Samplers and a trainer learn a task through a three-node cluster, while a node is killed.

The task is a contextual bandit: given a context, pick the one action in eight that a hidden
teacher prefers. Samplers act with the newest weights and put their rollouts. The trainer reads
each rollout once, takes a policy-gradient step, and publishes new weights. Early in training, one
node gets SIGKILL. No code below knows that it happened.

    python examples/train_through_failure.py
"""

import multiprocessing
import os
import signal
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

import leasehold
from leasehold import local, tensors, weights

FEATURES, ACTIONS = 16, 8
SAMPLERS, ROLLOUT = 3, 256
STEPS, KILL_AT = 150, 10
LEARNING_RATE = 4.0
PATIENCE = 60.0
TEACHER = np.random.default_rng(0).normal(size=(FEATURES, ACTIONS))


def policy(contexts: NDArray[Any], w: NDArray[Any]) -> Any:
    logits = contexts @ w
    odds = np.exp(logits - logits.max(axis=1, keepdims=True))
    return odds / odds.sum(axis=1, keepdims=True)


def sample(client: leasehold.Client, sampler: int) -> None:
    random = np.random.default_rng(sampler + 1)
    version = 0
    for step in range(STEPS):
        found = weights.fetch(client, "policy", newer_than=version, wait=PATIENCE)
        if found is None:
            raise TimeoutError("the trainer has gone quiet")
        version = found.version
        contexts = random.normal(size=(ROLLOUT, FEATURES))
        actions = random.multinomial(1, policy(contexts, found.state["w"])).argmax(axis=1)
        rewards = (actions == (contexts @ TEACHER).argmax(axis=1)).astype(np.float32)
        rollout = {"contexts": contexts, "actions": actions, "rewards": rewards}
        # Kept until it has been read once, and freed at that moment.
        tensors.put(client, f"rollout/{step}/{sampler}", rollout, reads=1, wait=PATIENCE)


def gradient(rollout: dict[str, NDArray[Any]], w: NDArray[Any]) -> Any:
    advantages = rollout["rewards"] - rollout["rewards"].mean()
    scores = np.eye(ACTIONS)[rollout["actions"]] - policy(rollout["contexts"], w)
    return rollout["contexts"].T @ (scores * advantages[:, None]) / ROLLOUT


def train(client: leasehold.Client, victim: int) -> list[float]:
    w = np.zeros((FEATURES, ACTIONS))
    rewards = []
    for step in range(STEPS):
        weights.publish(client, "policy", {"w": w})
        if step == KILL_AT:
            os.kill(victim, signal.SIGKILL)
            print(f"step {step:3}: killed the node with pid {victim}")
        keys = [f"rollout/{step}/{sampler}" for sampler in range(SAMPLERS)]
        rollouts = tensors.get_many(client, keys, wait=PATIENCE)
        if any(rollout is None for rollout in rollouts):
            raise TimeoutError("a sampler has gone quiet")
        w += LEARNING_RATE * np.mean([gradient(rollout, w) for rollout in rollouts], axis=0)
        rewards.append(float(np.mean([rollout["rewards"] for rollout in rollouts])))
        if step % 25 == 0 or step == STEPS - 1:
            print(f"step {step:3}: mean reward {rewards[-1]:.2f}")
    return rewards


class Outcome(NamedTuple):
    rewards: list[float]
    nodes_up: int


def main() -> Outcome:
    with local.cluster(nodes=3, memory="64MiB") as cluster:
        client = leasehold.Client(cluster.addresses, timeout=PATIENCE)
        samplers = [
            multiprocessing.Process(target=sample, args=(client, sampler), daemon=True)
            for sampler in range(SAMPLERS)
        ]
        for process in samplers:
            process.start()
        rewards = train(client, victim=cluster.pids[0])
        for process in samplers:
            process.join()
        nodes_up = sum(node["up"] for node in client.stats())
    print(f"reward rose from {rewards[0]:.2f} to {rewards[-1]:.2f}, with {nodes_up} of 3 nodes up")
    return Outcome(rewards, nodes_up)


if __name__ == "__main__":
    main()
