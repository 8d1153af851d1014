"""A node that never hears its writers' confirmations, so that their items leave receipts."""

from tests.bugs import rig

CONFIRM = bytes([67])


def behind_a_relay():
    """Gives the node's settings. Its clients must use TCP."""
    relay = rig.Proxy(listen := rig.free_address())
    relay.on_request = lambda data: rig.CONTROL or not (data[4:5] == CONFIRM and b"job/" in data)
    return {"listen": listen, "advertise": relay.address}
