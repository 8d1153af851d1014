"""The recipe "A bound on staleness", with a lag of 2 and episodes that all take as long.
The trainer is killed in a step and is started again at once, with the step that it had reached.
Looks for episodes that are trained more than `lag` steps after the step that made them.
--control lets the first trainer finish its step before it is replaced.
"""

# marks: open

import threading
import time
import uuid

import leasehold
from tests.bugs import rig

COUNT, LAG = 4, 2


class Policy:
    step = 0


def queue_at(address):
    return leasehold.Client(address).queue("job/rollouts", max_items=(LAG + 1) * COUNT)


def train_one_step(q, policy, train):
    oldest = max(policy.step - LAG, 0)
    with q.take(COUNT, at_least=COUNT, min_step=oldest, stale="wait", wait=60) as batch:
        train(batch)
        policy.step += 1
        batch.done()


def sample(q, policy):
    while True:
        with q.reserve(name := uuid.uuid4().hex, step=policy.step, wait=3600):
            q.reserve(name, step=policy.step)
            time.sleep(0.02)
            q.put(b"episode", item=name)


def first_trainer(address):
    def train(_):
        rig.say("ready")
        input()

    train_one_step(queue_at(address), Policy(), train)


def main():
    cluster, policy, lags = rig.Cluster(3, 64, **rig.FEW_THREADS), Policy(), []
    for _ in range(3):
        arguments = queue_at(cluster.addresses), policy
        threading.Thread(target=sample, args=arguments, daemon=True).start()
    first = rig.role("first_trainer", cluster.addresses)
    rig.ready(first)
    if rig.CONTROL:
        policy.step += 1
        rig.tell(first)
    else:
        first.kill()
    first.wait()

    def train(batch):
        lags.extend(policy.step - step for step in batch.steps)
        time.sleep(0.5)

    q, end = queue_at(cluster.addresses), time.monotonic() + 40
    while time.monotonic() < end:
        train_one_step(q, policy, train)
    late = [lag for lag in lags if lag > LAG]
    return not late, f"of {len(lags)} episodes, these lags were over {LAG}: {late}"


rig.run(main, {"first_trainer": first_trainer})
