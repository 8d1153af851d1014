"""Asynchronous GRPO on SmolLM2-135M-Instruct, on the CPU, with clusters on this machine.

It runs beside a job that leaks, loses a node, is saved, and resumes on another cluster.
The model comes from the Hugging Face Hub. From the root of the repository:

    pip install torch transformers
    python -m examples.grpo --steps 20
"""

import argparse

from . import trial
from .sums import Sums

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("--steps", type=int, default=20)
# The limit holds two sets each of the policy (0.3 GB) and the trainer's state (1.6 GB).
for step, group, reward, lag in trial.run(Sums(), parser.parse_args().steps, limit=4 << 30):
    print(f"step {step}: group {group}, reward {reward:.2f}, lag {lag}")
