"""Reads the log of a failed build in the given folder, and prints the files to compile apart.

For each unit that failed, those are its files that drew an error, or else all of its files.
"""

import re
import sys
from pathlib import Path

for report in sys.stdin.read().split("\nFAILED: ")[1:]:
    if unit := re.match(r".*\n.* -c (\S+/unit_\d+\.cxx)\n", report):
        files = re.findall(r'#include "(.*)"', Path(sys.argv[1], unit[1]).read_text())
        blamed = [name for name in files if re.search(rf"{name}:\d+:\d+: error", report)]
        print(*blamed or files, sep="\n")
