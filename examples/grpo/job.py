"""Asynchronous GRPO: samplers, a reward worker and a trainer's ranks, which share only a cluster.

A group is one item of one queue, and each kind of worker is a reader that adds its own parts:

    the trainer puts "prompt" -> samplers add "answers0", "answers1" -> "rewards" -> the trainer

A part is added in the same step as its worker is done, and only under a live lease. So whoever
crashes, a group is trained on once, and its rewards are those of its answers.
The trainer's state is only in a save, so after a rank's crash the job is run again from the last.
"""

import contextlib
import multiprocessing
import tempfile
from collections.abc import Callable, Iterator
from multiprocessing.synchronize import Event
from typing import Any, NamedTuple, Protocol

import torch
import torch.distributed as dist

import leasehold
from leasehold import weights

PREFIX = "grpo/"
POLICY, TRAINER = PREFIX + "policy", PREFIX + "trainer"
RANKS, SAMPLERS = 2, 3
ANSWERS = ["answers0", "answers1"]  # Any sampler makes any of these slices of a group.
SLICE = 4  # Answers in each.
NEW_TOKENS = 3
AHEAD = 2  # Prompts are out for this many steps, which is what paces the samplers.
CLIP = 0.2
PATIENCE = 120.0


class Task(Protocol):
    learning_rate: float

    def model(self, dtype: torch.dtype) -> Any:
        """A causal language model that is called as those of transformers are."""

    def prompt(self, name: str) -> list[int]: ...

    def reward(self, name: str, answer: list[int]) -> float: ...


class Job(NamedTuple):
    task: Task
    addresses: str
    secret: str
    last_step: int
    save_to: str
    resume_from: str | None = None


class Report(NamedTuple):
    """One rank has trained on one group, whose oldest answer was `lag` steps behind."""

    step: int
    group: str
    reward: float
    lag: int


def groups(client: leasehold.Client) -> leasehold.Queue:
    return client.queue(PREFIX + "groups", readers=["sample", "score", "train"])


def log_probs(model: Any, tokens: torch.Tensor) -> torch.Tensor:
    logits = model(tokens[:, :-1], logits_to_keep=NEW_TOKENS).logits.float()
    return torch.distributions.Categorical(logits=logits).log_prob(tokens[:, -NEW_TOKENS:])


def generate(model: Any, prompt: list[int]) -> dict[str, torch.Tensor]:
    tokens, chances = torch.tensor([prompt] * SLICE), []
    for _ in range(NEW_TOKENS):
        logits = model(tokens, logits_to_keep=1).logits.float()
        choices = torch.distributions.Categorical(logits=logits)
        chosen = choices.sample()
        tokens = torch.cat([tokens, chosen], dim=1)
        chances.append(choices.log_prob(chosen))
    return {"tokens": tokens, "log_probs": torch.cat(chances, dim=1)}


def sample(client: leasehold.Client, task: Task, finished: Event) -> None:
    model = task.model(torch.bfloat16).requires_grad_(False)
    version = 0
    while not finished.is_set():
        with groups(client).take(reader="sample", wait=1.0) as batch:
            for group in batch:
                if new := weights.fetch(client, POLICY, into=model, newer_than=version):
                    version, step = new.version, new.step
                made = {**generate(model, group["prompt"]), "step": step}
                name, *others = (name for name in ANSWERS if name not in group)
                end = batch.hand_back if others else batch.done
                with contextlib.suppress(leasehold.LeaseInvalid):  # Another sampler has it now.
                    end(add={name: [made]}, wait=PATIENCE)


def score(client: leasehold.Client, task: Task, finished: Event) -> None:
    while not finished.is_set():
        with groups(client).take(16, reader="score", parts=ANSWERS, wait=1.0) as batch:
            rewards = []
            for name, group in zip(batch.names, batch, strict=True):
                answers = column(group, "tokens")[:, -NEW_TOKENS:].tolist()
                rewards.append(torch.tensor([task.reward(str(name), each) for each in answers]))
            with contextlib.suppress(leasehold.LeaseInvalid):
                batch.done(add={"rewards": rewards}, wait=PATIENCE)


def column(group: dict[str, Any], field: str) -> torch.Tensor:
    return torch.cat([group[name][field] for name in ANSWERS])


def ask(client: leasehold.Client, task: Task, step: int) -> None:
    """Hands out the prompts of one step: a group for each rank."""
    names = [f"{step}/{rank}" for rank in range(RANKS)]
    groups(client).put_many(map(task.prompt, names), item=names, part="prompt", wait=PATIENCE)


def publish(client: leasehold.Client, model: Any, step: int) -> None:
    state = model.state_dict()
    weights.publish(client, POLICY, state, step=step, dtype=torch.bfloat16, deltas=8, wait=PATIENCE)


def loss_and_reward(model: Any, group: dict[str, Any]) -> tuple[torch.Tensor, float]:
    rewards = group["rewards"]
    advantages = ((rewards - rewards.mean()) / (rewards.std() + 1e-6))[:, None]
    now = log_probs(model, column(group, "tokens"))
    ratio = (now - column(group, "log_probs")).exp()
    gain = torch.minimum(ratio * advantages, ratio.clamp(1 - CLIP, 1 + CLIP) * advantages)
    return -gain.mean(), rewards.mean().item()


def train(client: leasehold.Client, job: Job, report: Callable[[Report], None]) -> None:
    leads = dist.get_rank() == 0
    model = job.task.model(torch.float32)
    optimizer = torch.optim.AdamW(model.parameters(), job.task.learning_rate, fused=True)
    step = 0
    if saved := weights.fetch(client, TRAINER):
        model.load_state_dict(saved.state.pop("model"))
        optimizer.load_state_dict(saved.state.pop("optimizer"))
        step = saved.state["step"]
    elif leads:
        publish(client, model, step)
        for early in range(AHEAD):
            ask(client, job.task, early)

    replicated = torch.nn.parallel.DistributedDataParallel(model)
    while step < job.last_step:
        with groups(client).take(
            reader="train", after=["rewards"], wait=10.0, group=dist.group.WORLD
        ) as batch:
            if not batch:  # Then it is so on every rank.
                continue
            [group] = batch
            loss, reward = loss_and_reward(replicated, group)
            optimizer.zero_grad()
            loss.backward()
            optimizer.step()
            batch.done()
            lag = step - min(group[name]["step"] for name in ANSWERS)
            report(Report(step, str(batch.names[0]), reward, lag))
        if leads:
            publish(client, model, step + 1)
            ask(client, job.task, step + AHEAD)
        step += 1

    dist.barrier()  # Every rank's last group is done. The other workers go on during the save.
    if leads:
        state = {"model": model.state_dict(), "optimizer": optimizer.state_dict(), "step": step}
        weights.publish(client, TRAINER, state, wait=PATIENCE)
        client.save(PREFIX, job.save_to)


def work(number: int, job: Job, rendezvous: str, finished: Event, reports: Any) -> None:
    torch.set_num_threads(1)
    torch.seed()
    with leasehold.Client(job.addresses, secret=job.secret) as client:
        if number < RANKS:
            dist.init_process_group("gloo", rendezvous, rank=number, world_size=RANKS)
            train(client, job, reports.put)
            dist.barrier()
            dist.destroy_process_group()
            finished.set()
        elif number < RANKS + SAMPLERS:
            sample(client, job.task, finished)
        else:
            score(client, job.task, finished)


def run(job: Job) -> Iterator[Report]:
    """Runs each worker in a process, from the start or from a save, and saves at the end."""
    with leasehold.Client(job.addresses, secret=job.secret) as client:
        # What a crashed run has left would be ahead of the trainer, and its names would be taken.
        if job.resume_from is None:
            client.remove_prefix(PREFIX)
        else:
            print("Loaded:", client.load(job.resume_from, replace=True))
    context = multiprocessing.get_context("spawn")
    reports = context.SimpleQueue()
    with tempfile.TemporaryDirectory() as folder:
        arguments = job, f"file://{folder}/ranks", context.Event(), reports
        count = RANKS + SAMPLERS + 1
        workers = torch.multiprocessing.spawn(work, arguments, count, join=False, daemon=True)
        ended = False
        while not ended:
            ended = workers.join(timeout=0.05)  # Raises if one of them has failed.
            while not reports.empty():
                yield reports.get()
