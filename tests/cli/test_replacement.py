"""Two machines are lost together, and others take their places at new addresses."""

import re

import pytest

import leasehold
from leasehold import weights

from .conftest import UNAVAILABLE, wait_for
from .test_cluster import kill_node


def has_settled(client, count):
    """While partitions move, a write to one whose old copies are down may end in doubt."""
    views = [node["cluster"] for node in client.stats() if node["up"]]
    if len(views) != count or len({view["epoch"] for view in views}) != 1:
        return False
    shares = [member["partitions"] for member in views[0]["members"] if member["up"]]
    is_even = len(shares) == count and max(shares) < 1.03 * min(shares)
    return is_even and views[0]["partitions_repairing"] == 0


def test_new_work_goes_on_and_only_the_old_keys_of_the_lost_partitions_wait(
    service, serve, tmp_path
):
    cluster = service("up", "--nodes=5", "--memory=16MiB", env={"TMPDIR": str(tmp_path)})
    client = leasehold.Client(cluster.address, timeout=3)
    client.put_many({f"old/{number}": b"old" for number in range(200)}, keep=True)
    lost = cluster.address.split(",")[-2:]
    for address in lost:
        kill_node(cluster, address)
    (etcd,) = re.findall(r"address (http\S+)", cluster.log)
    options = f"--etcd={etcd}", "--segment=none"
    replacements = [serve(*options, memory="16MiB", wait=False) for _ in range(2)]
    wait_for(lambda: has_settled(client, 5))

    new = {f"new/{number}": b"new" for number in range(200)}
    client.put_many(new)
    with pytest.warns(leasehold.PartialListing):
        assert {info.key for info in client.scan("new/")} == set(new)
        page = client.list("old/")
    assert page.partial
    assert 100 < len(page.objects) < 200
    assert "partial" in cluster.complaint("ls", "nothing/", code=UNAVAILABLE)
    with pytest.warns(leasehold.PartialListing, match="not counted"):
        assert client.remove_prefix("new/") == len(new)
    assert client.get_many(new) == [None] * len(new)
    for step in range(3):
        weights.publish(client, "policy", {"w": bytes([step]) * (4 << 20)})
        assert weights.fetch(client, "policy").state == {"w": bytes([step]) * (4 << 20)}

    for address in lost:
        cluster("forget", address)
    for node in replacements:
        node.wait_until_ready()
