"""Which cases are expected to show their bug, and how the runner treats others."""

# Cases whose name begins with one of these run under that interpreter.
PYTHONS = {
    "py310": "build/python-3.10/bin/python",
    "py313": "build/python-3.15/bin/python",
    "py314": "build/python-3.15/bin/python",
}

# The longest cases, which start first.
FIRST = []

# Open bugs that show in every run. Such a case fails the suite if it passes.
OPEN = {
    "etcd/rebooted_machine_starts_a_rival_cluster",
}

# Open bugs that a run may miss.
OPEN_AND_RACING = set()
