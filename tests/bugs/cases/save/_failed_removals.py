"""A node with a full table, on which removals fail until their markers take every reserved slot."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import leasehold
from tests.bugs import rig

PARTS = 400
SLOTS_FOR_MARKERS = 256


def client_after_failures(prefix_of):
    """The keys are job/PART/key-N. The link breaks whenever it sends removes, and then mends.
    `prefix_of(part)` is what each try removes. The control makes few."""
    listen = rig.free_address()
    link = rig.Proxy(listen)
    node = rig.Node(64, listen=listen, advertise=link.address, max_objects=8192, **rig.LEAN)
    c = node.client(timeout=5)
    if not rig.fill(c, (f"job/{n % PARTS}/key-{n}" for n in range(40_000)), b"x", keep=True):
        rig.setup_failed("the table has room")

    def try_to_remove(part, timeout):
        client = node.client(timeout=timeout, transport="tcp")
        with client, contextlib.suppress(leasehold.Unavailable):
            client.remove_prefix(prefix_of(part))

    keys = c.stats()[0]["objects"]
    link.on_request = lambda data: b"/key-" not in data
    with ThreadPoolExecutor(32) as pool:
        # On a busy machine, a short try ends before it has stored its marker.
        for timeout in 0.3, 0.6, 1.2, 2.4, 4.8:
            [*pool.map(try_to_remove, range(8 if rig.CONTROL else PARTS), [timeout] * PARTS)]
            if (markers := c.stats()[0]["objects"] - keys) == SLOTS_FOR_MARKERS or rig.CONTROL:
                break
        else:
            rig.setup_failed(f"only {markers} of the slots for markers are taken")
    link.on_request = lambda data: True
    return c


def remove(c, prefix):
    try:
        return c.remove_prefix(prefix)
    except leasehold.Error as error:
        rig.verdict(True, f"remove_prefix raises: {error}")
