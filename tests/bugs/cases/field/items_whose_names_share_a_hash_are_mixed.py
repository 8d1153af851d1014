"""Items of two parts have different names with one hash. Looks for acknowledged items that are
never delivered, or have a part of another. --control uses names whose hashes differ.
"""

# marks: open

from tests.bugs import rig

from ._names import name

ITEMS = 500

queue = rig.Node(64, **rig.LEAN).client().queue("episodes")
for part, numbers in ("tokens", range(ITEMS)), ("reward", reversed(range(ITEMS))):
    for number in numbers:
        queue.put(b"%d" % number, item=name(b"episode", number), part=part, parts=2)
batch = queue.take(ITEMS, at_least=ITEMS, wait=2)
mixed = sum(value["tokens"] != value["reward"] for value in batch.values)
rig.verdict(
    len(batch) < ITEMS or mixed,
    f"{len(batch)} of {ITEMS} items were delivered, {mixed} with another's reward",
)
