"""A trainer has had two items when its job is saved: one that it holds on its only delivery, and
one in a short batch that it read and gave back. Looks for either being called a first delivery
after a load. --control gives the first queue more deliveries, and the second a whole batch.
"""

from tests.bugs import rig

c, other, folder = rig.Node(64).client(), rig.Node(64).client(), rig.folder()
options = {"job/held": {"max_deliveries": 10 if rig.CONTROL else 1}, "job/short": {}}
for name in options:
    c.queue(name, **options[name]).put(b"x")
held = c.queue("job/held", **options["job/held"]).take(wait=1)
with c.queue("job/short").take(2, at_least=1 if rig.CONTROL else 2, wait=0.5) as short:
    if held.values + short.values != [b"x", b"x"]:
        rig.setup_failed("the items were not delivered")
c.save("job/", folder)
other.load(folder)
flags = {name: other.queue(name, **options[name]).take(wait=1).redelivered for name in options}
rig.verdict(any(each != [True] for each in flags.values()), f"redelivered: {flags}")
