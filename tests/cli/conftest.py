"""Runs the real `leasehold` program. Set CLI_UNDER_TEST to try another build of it."""

import json
import os
import re
import select
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = os.environ.get("CLI_UNDER_TEST", str(ROOT / "build" / "leasehold"))
PATIENCE = 60
MIB = 1 << 20

MISS, INVALID, FULL, UNAVAILABLE, UNAUTHORIZED, EXISTS, CHANGED, LOCAL = range(1, 9)


def environment(extra=None):
    inherited = {k: v for k, v in os.environ.items() if not k.startswith("LEASEHOLD_")}
    return inherited | (extra or {})


def run(*args, code=0, env=None, **kwargs):
    done = subprocess.run(
        [PROGRAM, *args],
        capture_output=True,
        env=environment(env),
        timeout=PATIENCE,
        check=False,
        **kwargs,
    )
    assert done.returncode == code, done.stderr.decode()
    return done


def complaint(*args, code=INVALID, **kwargs):
    done = run(*args, code=code, **kwargs)
    assert not done.stdout
    return done.stderr.decode()


def wait_for(condition):
    deadline = time.monotonic() + PATIENCE
    while not (result := condition()):
        assert time.monotonic() < deadline, "the condition never held"
        time.sleep(0.02)
    return result


def running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


class Service:
    """A running `serve` or `up`. Calling it runs a client command against it."""

    def __init__(self, process, log_path):
        self.process = process
        self.log_path = log_path
        self.address = None

    def wait_until_ready(self):
        assert select.select([self.process.stdout], [], [], PATIENCE)[0], self.log
        line = self.process.stdout.readline().decode()
        assert re.fullmatch(r"ready \S+\n", line), self.log
        self.address = line.split()[1]

    @property
    def log(self):
        return self.log_path.read_text()

    def __call__(self, command, *args, **kwargs):
        return run(command, "--address", self.address, *args, **kwargs).stdout

    def complaint(self, command, *args, **kwargs):
        return complaint(command, "--address", self.address, *args, **kwargs)

    def stats(self):
        return json.loads(self("stat", "--json"))

    def figure(self, name):
        return self.stats()[0][name]

    def http(self, path):
        base = wait_for(lambda: re.search(r"metrics at (\S+)/metrics", self.log))[1]
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with direct.open(base + path, timeout=PATIENCE) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()


@pytest.fixture
def spawn():
    processes = []

    def start(*args, env=None, **kwargs):
        command = [PROGRAM, *args]
        process = subprocess.Popen(command, env=environment(env), stdout=subprocess.PIPE, **kwargs)
        processes.append(process)
        return process

    yield start
    for process in processes:
        with process:
            process.kill()


@pytest.fixture
def service(spawn, tmp_path_factory):
    def start(*args, wait=True, **kwargs):
        log_path = tmp_path_factory.mktemp("service") / "log"
        with log_path.open("wb") as log:
            started = Service(spawn(*args, stderr=log, **kwargs), log_path)
        if wait:
            started.wait_until_ready()
        return started

    return start


@pytest.fixture
def serve(service):
    def start(*args, memory="32MiB", listen="127.0.0.1:0", **kwargs):
        return service("serve", f"--listen={listen}", "--memory", memory, *args, **kwargs)

    return start


@pytest.fixture
def node(serve):
    return serve()


@pytest.fixture
def segment():
    path = Path(f"/dev/shm/leasehold-cli-test-{os.urandom(8).hex()}")
    yield path
    path.unlink(missing_ok=True)
