"""Conditions that the tests wait for."""

import os
import signal
import time

import leasehold


def until(condition, seconds=20):
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, "the condition never held"
        time.sleep(0.002)


def once_available(set_up, seconds=20):
    """For a client whose `timeout` is too short for a busy machine."""
    deadline = time.monotonic() + seconds
    while True:
        try:
            return set_up()
        except leasehold.Unavailable:
            if time.monotonic() > deadline:
                raise


def total(client, name):
    return sum(node.get(name, 0) for node in client.stats())


def until_total(client, name, value):
    until(lambda: total(client, name) == value)


def reads_left(client):
    """By key, once every release has arrived."""
    until_total(client, "leased_bytes", 0)
    return {info.key: info.reads_left for info in client.scan()}


def kill(node):
    """Kills a node started by `local.node`, and returns once it is dead."""
    os.kill(node.pids[0], signal.SIGKILL)
    os.waitid(os.P_PID, node.pids[0], os.WEXITED | os.WNOWAIT)
