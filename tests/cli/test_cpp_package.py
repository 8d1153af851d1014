"""Builds the program in docs/guides/cpp.md against an installed copy, outside the checkout."""

import re
import subprocess

from .conftest import ROOT


def output(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def test_the_manuals_program_builds_and_runs(node, tmp_path):
    output("cmake", "--build", ROOT / "build", "--target", "leasehold_shared")
    output("cmake", "--install", ROOT / "build", "--prefix", tmp_path / "staged")
    prefix = (tmp_path / "staged").rename(tmp_path / "moved")
    manual = (ROOT / "docs/guides/cpp.md").read_text()
    for name, language in {"CMakeLists.txt": "cmake", "main.cc": "cpp"}.items():
        (tmp_path / name).write_text(re.search(rf"```{language}\n(.*?)```", manual, re.S)[1])
    output("cmake", "-S", tmp_path, "-B", tmp_path / "build", f"-DCMAKE_PREFIX_PATH={prefix}")
    output("cmake", "--build", tmp_path / "build")

    assert output(tmp_path / "build/hello", node.address) == "read 'some bytes' in place\n"
    listed = output(prefix / "bin/leasehold", "ls", "-a", node.address)
    assert re.fullmatch(r"rollouts/\S{28}\n", listed)
    library = next(prefix.rglob("libleasehold.so"))
    symbols = output("nm", "-DC", "--defined-only", "--format=just-symbols", library).splitlines()
    classes = {symbol.split("::")[1] for symbol in symbols}
    assert classes == {"Batch", "Client", "Lease", "Queue", "Share", "TakenItem", "View", "weights"}
