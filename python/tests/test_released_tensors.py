"""What a release's `tensors` stored decodes in this one.

Run as a script with a release's package, it makes that release's archive. Never write one anew.
"""

import sys
import zipfile
from pathlib import Path

import numpy as np
import pytest
import torch

import values
from leasehold import tensors

FIXTURES = Path(__file__).parents[2] / "tests" / "fixtures"


def stored_values():
    """Add only at the end, since an archive has them by number."""
    ids = torch.arange(3000) % 97
    rollout = {"ids": ids, "mask": ids > 9, "log_probs": ids.bfloat16(), "reward": 0.5, "by": b"a"}
    plain = [None, True, -1, 1 << 40, 1.5, "é", (), {1: []}]
    return [rollout, plain, np.arange(2000, dtype=">i4"), *values.one_of_each_codec()]


@pytest.mark.parametrize("release", ["3f245ef"])
def test_each_value_of_the_release_decodes(release):
    with zipfile.ZipFile(FIXTURES / f"tensors-{release}.zip") as archive:
        found = [tensors.decode(bytearray(archive.read(name))) for name in archive.namelist()]
    assert len(found) > 30
    assert values.form_of(found) == values.form_of(stored_values()[: len(found)])


if __name__ == "__main__":
    with zipfile.ZipFile(sys.argv[1], "x", zipfile.ZIP_DEFLATED) as made:
        for number, value in enumerate(stored_values()):
            made.writestr(str(number), b"".join(tensors.encode_parts(value)))
