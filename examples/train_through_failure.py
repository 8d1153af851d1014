"""Samplers and two trainers learn a task through a cluster, while a node and a trainer are killed.

The task is a contextual bandit: given a context, pick the one action in eight that a hidden
teacher prefers. Samplers act with the newest weights and put their rollouts in a queue. Each
trainer takes whichever are there, and puts its gradient in a second queue, from which the main
process updates the weights. Early on, a node gets SIGKILL, and so does a trainer that is holding
rollouts. No code below knows that either happened.

    python examples/train_through_failure.py
"""

import itertools
import multiprocessing
import os
import signal
from collections import Counter
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

import leasehold
from leasehold import local, weights

FEATURES, ACTIONS = 16, 8
SAMPLERS, ROLLOUT, BATCH = 3, 256, 3
STEPS, KILL_AT = 200, 10
MOST_LAG = 20  # In steps. Older rollouts are dropped.
LEARNING_RATE = 4.0
PATIENCE = 60.0
TEACHER = np.random.default_rng(0).normal(size=(FEATURES, ACTIONS))


def policy(contexts: NDArray[Any], w: NDArray[Any]) -> Any:
    logits = contexts @ w
    odds = np.exp(logits - logits.max(axis=1, keepdims=True))
    return odds / odds.sum(axis=1, keepdims=True)


def newest(client: leasehold.Client) -> tuple[int, NDArray[Any]]:
    found = weights.fetch(client, "policy", wait=PATIENCE)
    if found is None or found.step is None:
        raise TimeoutError("no weights were published")
    return found.step, found.state["w"]


def rollouts_of(client: leasehold.Client) -> leasehold.Queue:
    return client.queue("rollouts", limit=512 << 10)  # Samplers that are ahead wait.


def sample(client: leasehold.Client, sampler: int) -> None:
    random = np.random.default_rng(sampler + 1)
    for number in itertools.count():
        step, w = newest(client)
        contexts = random.normal(size=(ROLLOUT, FEATURES))
        actions = random.multinomial(1, policy(contexts, w)).argmax(axis=1)
        rewards = (actions == (contexts @ TEACHER).argmax(axis=1)).astype(np.float32)
        rollout = {"contexts": contexts, "actions": actions, "rewards": rewards}
        rollouts_of(client).put(rollout | {"id": (sampler, number)}, step=step, wait=PATIENCE)


def gradient(rollout: dict[str, NDArray[Any]], w: NDArray[Any]) -> Any:
    advantages = rollout["rewards"] - rollout["rewards"].mean()
    scores = np.eye(ACTIONS)[rollout["actions"]] - policy(rollout["contexts"], w)
    return rollout["contexts"].T @ (scores * advantages[:, None]) / ROLLOUT


def train(client: leasehold.Client, doomed: bool) -> None:
    gradients = client.queue("gradients", limit=4 << 10)
    while True:
        step, w = newest(client)
        oldest = max(step - MOST_LAG, 0)
        with rollouts_of(client).take(BATCH, at_least=BATCH, min_step=oldest, wait=1) as batch:
            if batch and doomed and step >= KILL_AT:
                os.kill(os.getpid(), signal.SIGKILL)
            found = [(gradient(each, w), each["rewards"].mean(), each["id"]) for each in batch]
            # After a failover two trainers may have one rollout. It is done by only one of them.
            own = [*itertools.compress(found, batch.done())]
        if own:
            gradients.put(own, wait=PATIENCE)


class Outcome(NamedTuple):
    rewards: list[float]
    times_used: Counter[tuple[int, int]]  # For each rollout.
    nodes_up: int
    trainers_up: int


def learn(client: leasehold.Client, victim: int) -> tuple[list[float], Counter[tuple[int, int]]]:
    w = np.zeros((FEATURES, ACTIONS))
    rewards: list[float] = []
    used: Counter[tuple[int, int]] = Counter()
    for step in range(STEPS):
        weights.publish(client, "policy", {"w": w}, step=step)
        if step == KILL_AT:
            os.kill(victim, signal.SIGKILL)
            print(f"step {step:3}: killed the node with pid {victim}")
        with client.queue("gradients").take(wait=PATIENCE) as batch:
            if not batch:
                raise TimeoutError("both trainers have gone quiet")
            if not all(batch.done()):
                continue
        gradients, means, ids = zip(*batch.values[0], strict=True)
        w += LEARNING_RATE * np.mean(gradients, axis=0)
        rewards.append(float(np.mean(means)))
        used.update(ids)
        if step % 25 == 0 or step == STEPS - 1:
            print(f"step {step:3}: mean reward {rewards[-1]:.2f}")
    return rewards, used


def main() -> Outcome:
    with local.cluster(nodes=3, memory="64MiB") as cluster:
        client = leasehold.Client(cluster.addresses, timeout=PATIENCE)
        jobs = [(train, True), (train, False), *((sample, n) for n in range(SAMPLERS))]
        workers = [multiprocessing.Process(target=job, args=(client, n)) for job, n in jobs]
        try:
            for process in workers:
                process.start()
            rewards, used = learn(client, victim=cluster.pids[0])
            trainers = sum(process.is_alive() for process in workers[:2])
        finally:
            for process in workers:
                process.kill()
                process.join()
        nodes = sum(node["up"] for node in client.stats())
    print(f"reward rose from {rewards[0]:.2f} to {rewards[-1]:.2f} over {len(used)} rollouts,")
    print(f"with {nodes} of 3 nodes and {trainers} of 2 trainers up")
    return Outcome(rewards, used, nodes, trainers)


if __name__ == "__main__":
    main()
