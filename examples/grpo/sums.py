"""The task: a small chat model learns to answer a sum with the number alone."""

import functools
import random
import re
from typing import Any

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"


def terms(name: str) -> list[int]:
    return random.Random(name).choices(range(1, 10), k=2)


class Sums:
    learning_rate = 3e-5

    @functools.cached_property
    def tokenizer(self) -> Any:
        return AutoTokenizer.from_pretrained(MODEL)

    def model(self, dtype: torch.dtype) -> Any:
        return AutoModelForCausalLM.from_pretrained(MODEL, dtype=dtype)

    def prompt(self, name: str) -> list[int]:
        a, b = terms(name)
        text = f"<|im_start|>user\nWhat is {a}+{b}?<|im_end|>\n<|im_start|>assistant\n"
        return list(self.tokenizer.encode(text))

    def reward(self, name: str, answer: list[int]) -> float:
        """One for beginning with the right number, and up to one for the share of digits."""
        text: str = self.tokenizer.decode(answer, skip_special_tokens=True)
        is_right = re.match(rf"{sum(terms(name))}\b", text) is not None
        return is_right + sum(map(str.isdigit, text)) / max(len(text), 1)
