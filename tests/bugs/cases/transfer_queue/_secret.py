"""A node that has a secret, and jobs on it."""

from pathlib import Path

from tests.bugs import rig


def _file_of(secret):
    path = Path(rig.folder(), "secret")
    path.touch(0o600)
    path.write_text(secret)
    return str(path)


_OWN = _file_of("s" * 40)
node = rig.Node(64, secret_file=_OWN)
operator = node.client(secret_file=_OWN)


def job(name, limit=8 << 20):
    """The backend's settings for it."""
    secret = operator.create_job(f"{name}/", limit=limit)
    return {"prefix": name, "secret_file": _file_of(secret), "wait": 1}
