"""Other processes: users' programs, and further roles of the case itself."""

import os
import select
import signal
import subprocess
import sys
import tempfile

from .outcome import CONTROL, setup_failed, verdict

BUILD = os.path.abspath("build")
BINARY = f"{BUILD}/leasehold"
_children = []  # Kept, so that their pipes stay open.


def folder():
    return tempfile.mkdtemp(dir="/dev/shm")


def spawn(*command, **options):
    _children.append(subprocess.Popen(command, **options))
    return _children[-1]


def python(source, *arguments, **options):
    return spawn(sys.executable, "-c", source, *map(str, arguments), **options)


def user_program(source, *arguments, timeout=60):
    """Gives its exit code, or None if it hung, and its output."""
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    process = python(source, *arguments, **pipes, start_new_session=True)
    try:
        output = process.communicate(timeout=timeout)[0]
        return process.returncode, output
    except subprocess.TimeoutExpired:
        os.killpg(process.pid, signal.SIGKILL)
        return None, process.communicate()[0]


def compile_program(source):
    """Builds a user's C++ program against the shared library."""
    program = f"{folder()}/program"
    command = ["c++", "-std=c++20", "-O1", "-pthread", "-Iinclude", "-x", "c++", "-", "-o", program]
    command += [f"-L{BUILD}", "-lleasehold", f"-Wl,-rpath,{BUILD}"]
    subprocess.run(command, input=source, text=True, check=True)
    return program


def role(*arguments, **options):
    """This case again, running one of the roles that it gives to `run`."""
    command = [sys.executable, "-m", sys.modules["__main__"].__spec__.name]
    command += [*["--control"] * CONTROL, "--role", *map(str, arguments)]
    return spawn(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, **options)


def run(main, roles=None):
    """`main` gives whether all is well, and the figure."""
    if "--role" in sys.argv:
        name, *arguments = sys.argv[sys.argv.index("--role") + 1 :]
        roles[name](*arguments)
    else:
        is_well, figure = main()
        verdict(not is_well, figure)


def tell(process, text="go"):
    process.stdin.write(f"{text}\n".encode())


def hear(process, seconds):
    """The next line, or None if none comes in time."""
    if not select.select([process.stdout], [], [], max(seconds, 0))[0]:
        return None
    return process.stdout.readline().decode().strip()


def ready(process):
    """Waits for the line `ready`, and gives the rest of it."""
    line = hear(process, 60)
    if not (line or "").startswith("ready"):
        setup_failed(f"a process did not start: {line!r}")
    return line.removeprefix("ready").strip()
