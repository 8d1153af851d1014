"""A pytest plugin that runs the end-to-end tests in TransferQueue's wheel on this backend."""

from unittest import mock

import pytest
import transfer_queue as tq
from omegaconf import OmegaConf

import leasehold.transfer_queue
import offline
from leasehold import local

# Each looks inside the `simple_storage` folder of a checkpoint, the built-in backend's own format.
# transfer_queue_checkpoint_cases.py tries the same with this backend's files.
FOR_THE_BUILT_IN_BACKEND = {
    "test_tensor_fields",
    "test_storage_saved_is_true",
    "test_load_raises_on_storage_unit_count_mismatch",
}


def pytest_collection_modifyitems(items):
    for item in items:
        if item.name in FOR_THE_BUILT_IN_BACKEND:
            item.add_marker(pytest.mark.xfail(strict=True))


@pytest.fixture(scope="module", autouse=True)
def this_backend():
    """The tests start a Ray of their own only if there is none."""
    init = tq.init
    with local.node("1GiB") as node, offline.ray_instance():
        backend = {"storage_backend": "Leasehold", "Leasehold": {"addresses": node.addresses}}

        def start_job(config=None):
            return init(config and OmegaConf.create({**config, "backend": backend}))

        with mock.patch.object(tq, "init", start_job):
            yield
        assert leasehold.Client(node.addresses).stats()[0]["puts"] > 0
