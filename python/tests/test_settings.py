"""The settings that TransferQueue and verl pass on. verl itself is in tests/verl."""

import subprocess
import sys

import pytest
from omegaconf import OmegaConf

from leasehold import InvalidArgument, _settings, local

READERS = _settings.OF_A_CLIENT | {"wait": _settings.seconds}


def read(yaml):
    return _settings.read("backend", OmegaConf.create(yaml), READERS)


@pytest.mark.parametrize("addresses", ["'a:1,b:2'", "['a:1', 'b:2']", "['a:1,b:2']"])
def test_addresses_may_be_a_list(addresses):
    assert read(f"addresses: {addresses}") == {"addresses": "a:1,b:2"}


@pytest.mark.parametrize(
    ("time", "seconds"),
    [("90", 90), ("'90'", 90), ("1.5", 1.5), ("1m30s", 90), ("250 ms", 0.25), ("0s", 0)],
)
def test_a_time_may_have_units(time, seconds):
    assert read(f"addresses: a:1\nwait: {time}")["wait"] == seconds


def test_null_stands_for_the_default():
    assert read("addresses: a:1\nwait: null\ntimeout:\nsecret_file: ~") == {"addresses": "a:1"}


@pytest.mark.parametrize(
    "setting",
    [
        *(f"addresses: {each}" for each in ("null", "7400", "[]", "[7400]", "{a: 1}", "''")),
        *(f"wait: {each}" for each in ("soon", "-1", "-1s", ".nan", "true", "[1]", "''")),
        "timeout: 0",
        "transport: [tcp]",
    ],
)
def test_a_bad_setting_is_named(setting):
    given = OmegaConf.merge({"addresses": "a:1"}, OmegaConf.create(setting))
    with pytest.raises(InvalidArgument, match=f"backend.{setting.split(':')[0]} must be"):
        _settings.read("backend", given, READERS)


VERL = """
import sys, types
from unittest import mock

base = types.SimpleNamespace(CheckpointEngine=object, CheckpointEngineRegistry=mock.Mock())
sys.modules |= {"verl": None, "verl.checkpoint_engine.base": base, sys.argv[1]: mock.Mock()}
from leasehold.verl import LeaseholdCheckpointEngine

LeaseholdCheckpointEngine(1, True, addresses=[sys.argv[2]], sync_timeout="1h", wait=None)
"""


@pytest.mark.parametrize("device", ["verl.utils.device", "verl.utils.distributed.device"])
def test_the_engine_loads_wherever_verl_has_its_device_module(device):
    with local.node("16MiB") as node:
        subprocess.run([sys.executable, "-c", VERL, device, node.addresses], check=True)
