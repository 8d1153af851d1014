"""After `done`, a `get` of the item's key gives b"", which nobody put, and `contains` gives True:
its receipt is served as a value. `remove` and `clear()` do not end that.

One node, restarted in good order between the put and the take, so that `done` leaves a receipt.
--control: no restart.
"""

# marks: open

from tests.bugs import rig

node = rig.Node(64, lease_ttl="2s")
client = node.client()
q = client.queue("job/rollouts")
q.put(b"a rollout")
if not rig.CONTROL:
    node.stop()
    node.start()
batch = q.take(wait=10)
(key,) = batch.keys
if client.get(key) != b"a rollout" or batch.done() != [True]:
    rig.setup_failed("the item was not read and done")
after_done = client.get(key), client.contains(key)
client.remove_prefix("job/")
after_removal = client.get(key), client.contains(key)
rig.verdict(
    {after_done, after_removal} != {(None, False)},
    f"get and contains give {after_done} after done, and {after_removal} after remove_prefix",
)
