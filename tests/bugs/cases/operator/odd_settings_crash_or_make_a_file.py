"""A key of 100,000 dotted parts overflows the stack, and `segment = false` makes a file of that
name. Each must be refused.
"""

import subprocess
from pathlib import Path

from tests.bugs import rig

folder = Path(rig.folder())
codes = []
for line in "a." * 100_000 + "a = 1", "segment = false":
    (folder / "settings").write_text(f'memory = "16MiB"\nlisten = "127.0.0.1:0"\n{line}\n')
    command = ["timeout", "20", rig.BINARY, "serve", "--config", "settings"]
    codes.append(subprocess.run(command, cwd=folder, capture_output=True, check=False).returncode)
rig.verdict(codes != [2, 2], f"exit codes: {codes}")
