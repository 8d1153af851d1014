"""Usage: add_notices.py UNPACKED_WHEEL

Adds the licence notices of the libraries that auditwheel copied in, and of those compiled in.
"""

import importlib.metadata
import json
import re
import shutil
import sys
from pathlib import Path

# The libraries that are headers or archives, and so are not in auditwheel's list.
COMPILED_IN = [
    "libabsl-dev",
    "libcli11-dev",
    "libgrpc++-dev",
    "libgrpc-dev",
    "libprotobuf-dev",
    "libre2-dev",
    "libxxhash-dev",
    "nlohmann-json3-dev",
]


def add_debian_notice(package: str, folder: Path) -> None:
    notice = Path("/usr/share/doc", package, "copyright").read_text()
    (folder / f"{package}.txt").write_text(notice)
    # Debian's notices point to the longer licences instead of quoting them.
    for path in re.findall(r"/usr/share/common-licenses/[\w.-]*\w", notice):
        (folder / "common-licenses").mkdir(exist_ok=True)
        shutil.copy(path, folder / "common-licenses")


def add_nanobind_notices(folder: Path) -> None:
    nanobind = importlib.metadata.distribution("nanobind")
    licence = nanobind.read_text("licenses/LICENSE")
    assert licence is not None
    (folder / "nanobind.txt").write_text(licence)
    header = nanobind.locate_file("nanobind/ext/robin_map/include/tsl/robin_map.h").read_text()
    (folder / "robin-map.txt").write_text(header[: header.index("*/")] + "*/\n")


def main(wheel: Path) -> None:
    (info,) = wheel.glob("*.dist-info")
    folder = info / "licenses" / "bundled"
    folder.mkdir()
    components = json.loads((info / "sboms" / "auditwheel.cdx.json").read_text())["components"]
    copied_in = [each["name"] for each in components if each["purl"].startswith("pkg:deb/")]
    libraries = [*wheel.glob("*.libs/*")]
    if len(copied_in) != len(libraries):
        sys.exit("a bundled library is from no Debian package, so its licence is unknown")
    for package in {*copied_in, *COMPILED_IN}:
        add_debian_notice(package, folder)
    add_nanobind_notices(folder)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
