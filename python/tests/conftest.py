import pytest

import leasehold
from leasehold import local


@pytest.fixture
def node():
    with local.node("64MiB", threads=2) as running:
        yield running


@pytest.fixture
def client(node):
    with leasehold.Client(node.addresses) as opened:
        yield opened


@pytest.fixture(params=["shm", "tcp"])
def any_client(node, request):
    with leasehold.Client(node.addresses, transport=request.param) as opened:
        yield opened
