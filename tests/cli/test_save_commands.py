"""The commands save and load."""

from .conftest import INVALID, MISS


def test_a_load_puts_a_prefix_back_as_it_was_saved(node, tmp_path):
    node("put", "job/a", "--value", "saved")
    node("load", tmp_path, code=INVALID)
    assert node("save", "job/", tmp_path).startswith(b"saved 'job/': 1 objects")
    node("put", "job/a", "--value", "later")
    node("put", "job/b", "--value", "later")
    node("load", tmp_path, code=INVALID)
    assert node("get", "job/a") == b"later"
    assert node("load", tmp_path, "--replace").startswith(b"loaded 'job/': 1 objects")
    assert node("get", "job/a") == b"saved"
    node("get", "job/b", code=MISS)
