"""A value is put with reads=2 for a trainer and an evaluator. The trainer samples with replacement,
so its one batch names the key twice. Such a batch is one reader, says the manual, but it uses both
reads, and the evaluator misses. The control's batch names the key once.
"""

# marks: open

from tests.bugs import rig

node = rig.Node(32, **rig.LEAN)
trainer, evaluator = node.client(), node.client()
trainer.put_many({"a": b"first", "b": b"second"}, reads=2)
batch = trainer.get_many(["a", "b"] if rig.CONTROL else ["a", "b", "a"])
got = evaluator.get_many(["a", "b"])
rig.verdict(got != [b"first", b"second"], f"the trainer got {batch}, and the evaluator {got}")
