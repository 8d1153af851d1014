"""Asynchronous GRPO: samplers, a reward worker and a trainer's ranks, which share only a cluster.

    trainer -> prompts -> samplers -> answers -> reward worker -> groups -> trainer

A group is one item, with all answers to a prompt and their rewards. A worker puts before it calls
`done`, so nothing is lost. If its work is then done twice, the repeated part does nothing. Two
samplings of a prompt differ, so answers and their rewards are one part, and stay or go together.
The trainer's state is only in a save, so after a rank's crash the job is run again from the last.
"""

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
PROMPTS, ANSWERS, GROUPS = PREFIX + "prompts", PREFIX + "answers", PREFIX + "groups"
POLICY, TRAINER = PREFIX + "policy", PREFIX + "trainer"
RANKS, SAMPLERS = 2, 3
SLICES, SLICE = 2, 4  # A group has this many slices of this many answers. Any sampler makes any.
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
        with client.queue(PROMPTS).take(wait=1.0) as batch:
            for group, index, prompt in batch:
                if new := weights.fetch(client, POLICY, into=model, newer_than=version):
                    version, step = new.version, new.step
                made = generate(model, prompt)
                client.queue(ANSWERS).put((group, index, made), step=step, wait=PATIENCE)
            batch.done()


def score(client: leasehold.Client, task: Task, finished: Event) -> None:
    groups = client.queue(GROUPS)
    while not finished.is_set():
        with client.queue(ANSWERS).take(16, wait=1.0) as batch:
            for (group, index, made), step in zip(batch, batch.steps, strict=True):
                answers = made["tokens"][:, -NEW_TOKENS:].tolist()
                made["rewards"] = torch.tensor([task.reward(group, each) for each in answers])
                groups.put(
                    made, item=group, part=f"{index}", parts=SLICES, step=step, wait=PATIENCE
                )
            batch.done()


def ask(client: leasehold.Client, task: Task, step: int) -> None:
    """Hands out the prompts of one step: a group for each rank."""
    groups = [f"{step}/{rank}" for rank in range(RANKS)]
    slices = [(group, index, task.prompt(group)) for group in groups for index in range(SLICES)]
    client.queue(PROMPTS).put_many(slices, wait=PATIENCE)


def publish(client: leasehold.Client, model: Any, step: int) -> None:
    state = model.state_dict()
    weights.publish(client, POLICY, state, step=step, dtype=torch.bfloat16, deltas=8, wait=PATIENCE)


def loss_and_reward(model: Any, group: dict[str, Any]) -> tuple[torch.Tensor, float]:
    samples = [group[f"{index}"] for index in range(SLICES)]
    rewards = torch.cat([each["rewards"] for each in samples])
    advantages = ((rewards - rewards.mean()) / (rewards.std() + 1e-6))[:, None]
    now = log_probs(model, torch.cat([each["tokens"] for each in samples]))
    ratio = (now - torch.cat([each["log_probs"] for each in samples])).exp()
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
        with client.queue(GROUPS).take(wait=10.0, group=dist.group.WORLD) as batch:
            if not batch:  # Then it is so on every rank.
                continue
            loss, reward = loss_and_reward(replicated, batch.values[0])
            optimizer.zero_grad()
            loss.backward()
            optimizer.step()
            batch.done()
            report(Report(step, str(batch.names[0]), reward, step - (batch.steps[0] or 0)))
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
