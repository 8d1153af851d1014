"""The `leasehold` command of a wheel. It runs the program, which lies beside its libraries."""

import os
import sys
from pathlib import Path

if __name__ == "__main__":
    # `pip install --target` puts this script in a folder beside the package.
    folders = [Path(__file__).resolve().parents[1], *map(Path, sys.path)]
    for program in (folder / "leasehold.scripts" / "leasehold" for folder in folders):
        if program.exists():
            os.execv(program, sys.argv)
    sys.exit("leasehold: add the folder that the package was installed in to PYTHONPATH")
