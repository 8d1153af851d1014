"""A node behind a proxy, which can hold up one program's requests."""

import threading

from tests.bugs import rig


class RelayedNode(rig.Node):
    def __init__(self, **settings):
        listen = rig.free_address()
        self.proxy = rig.Proxy(listen)
        super().__init__(64, listen=listen, advertise=self.proxy.address, **rig.LEAN | settings)

    def run(self, call, on_request, **options):
        """Starts a program that makes that call of a client. See `Proxy` for `on_request`."""
        connection = threading.local()

        def screen(data):
            if b"the relayed program" in data:
                connection.is_watched = True
            return not hasattr(connection, "is_watched") or on_request(data)

        self.proxy.on_request = screen
        client = (
            f"Client('{self.address}', transport='tcp', name='the relayed program', **{options})"
        )
        return rig.python(f"from leasehold import Client; {client}.{call}")
