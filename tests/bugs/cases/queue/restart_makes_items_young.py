"""Every node restarts under a backlog. Looks for an oldest item that has become younger, by which
takes would pass it over. --control restarts no node.
"""

from tests.bugs import rig

k = rig.Cluster(3, 32, **rig.LEAN)
queue = k.client(timeout=30).queue("q")
queue.put_many([b"old"] * 20)
rig.until(lambda: queue.stats()["oldest_seconds"] > 15, 30, "the items to age")
for node in () if rig.CONTROL else k.nodes:
    node.stop()
    node.start()
    k.settle()
rig.until(lambda: queue.stats()["ready"] == 20, 60, "the items to be ready")
age = queue.stats()["oldest_seconds"]
rig.verdict(age < 15, f"items that had waited for 15 s are now {age:.1f} s old")
