"""put_many_under takes True for a number in `ttl` and `reads`, which every other put refuses.

So `ttl=True`, or a list of flags that was meant for `keep`, stores values that go after a second,
and `reads=True` values that go at their first read. --control makes the same puts with put_under.
"""

# marks: open

import time

from tests.bugs import rig

OPTIONS = [{"ttl": True}, {"reads": True}, {"ttl": [True, True]}, {"reads": [True, True]}]


def main():
    client, accepted = rig.Node(64, **rig.LEAN).client(), {}
    for options in OPTIONS:
        try:
            if rig.CONTROL:
                keys = [client.put_under("rollouts/", value, **options) for value in (b"a", b"b")]
            else:
                keys = client.put_many_under("rollouts/", [b"a", b"b"], **options)
            accepted[str(options)] = keys
        except (TypeError, ValueError):
            continue
    time.sleep(2.5)
    reads = {name: [client.get(keys[0]) for _ in range(2)] for name, keys in accepted.items()}
    return not accepted, f"accepted, with two gets after 2.5 s: {reads}"


rig.run(main)
