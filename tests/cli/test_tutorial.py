"""Runs the job in docs/tutorial.md, as a reader who pastes it would."""

import re
import subprocess
import sys

from .conftest import PATIENCE, ROOT, environment


def test_the_tutorial_learns_through_the_loss_of_a_node(tmp_path):
    page = (ROOT / "docs/tutorial.md").read_text()
    job = tmp_path / "job.py"
    job.write_text("\n\n".join(re.findall(r"```python\n(.*?)```", page, re.DOTALL)))
    done = subprocess.run(
        [sys.executable, job],
        capture_output=True,
        text=True,
        env=environment(),
        timeout=PATIENCE,
        check=False,
    )
    assert (done.returncode, done.stderr) == (0, "")
    shown = re.fullmatch(
        r"step 14: reward \S+\nstep 29: reward (\S+)\nbest action: 3\n", done.stdout
    )
    assert shown and float(shown[1]) > 0.8, done.stdout
