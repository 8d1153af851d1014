"""A pytest plugin: `--part=I/N` runs every N-th test, from the I-th."""

import pytest

_COLLECTED = pytest.StashKey[int]()


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--part", default="0/1")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    part, parts = map(int, config.getoption("part").split("/"))
    config.stash[_COLLECTED] = len(items)
    items[:] = items[part::parts]


def pytest_sessionfinish(session: pytest.Session, exitstatus: int) -> None:
    """There may be more parts than tests."""
    if exitstatus == pytest.ExitCode.NO_TESTS_COLLECTED and session.config.stash.get(_COLLECTED, 0):
        session.exitstatus = pytest.ExitCode.OK
