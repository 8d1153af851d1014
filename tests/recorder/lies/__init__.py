"""The lies that the doctor plants. Each module adds its own to `LIES`."""

from . import cluster, features, keys, one_copy, pipeline, placing, queues
from .tools import LIES

__all__ = ["LIES", "cluster", "features", "keys", "one_copy", "pipeline", "placing", "queues"]
