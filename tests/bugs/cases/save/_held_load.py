"""A job with a queue that has readers, whose load is held up at a chosen request."""

import contextlib
import threading

from tests.bugs import rig

from ._relayed import RelayedNode

NAMES = [f"prompt-{number}" for number in range(20)]


class Job:
    def __init__(self, **options):
        self.node = RelayedNode()
        self.c = self.node.client()
        self.queue = self.c.queue("job/q", readers=["reward", "train"], **options)
        self.folder = rig.folder()
        self.is_loaded = False

    def put(self, value, part="tokens", **options):
        return self.queue.put_many([value] * len(NAMES), item=NAMES, part=part, **options)

    def take(self, reader, wait=3, **options):
        return self.queue.take(100, at_least=len(NAMES), wait=wait, reader=reader, **options)

    def save_and_clear(self):
        self.c.save("job/", self.folder)
        self.c.remove_prefix("job/")

    @contextlib.contextmanager
    def load_held_at(self, is_the_request):
        """Nothing more of the loader's arrives during the block. A control loads before it."""
        held, released = threading.Event(), threading.Event()

        def hold(data):
            if is_the_request(data):
                held.set()
            return rig.CONTROL or not held.is_set() or released.wait()

        loader = self.node.run(f"load({self.folder!r})", hold)
        rig.until(held.is_set, 60, "the load's request")
        if rig.CONTROL:
            loader.wait()
        yield
        released.set()
        self.is_loaded = loader.wait() == 0

    def load_with_its_end_held(self):
        stored = threading.Event()

        def is_after_the_mark(data):
            if b"saved tokens" in data:
                stored.set()
            return stored.is_set() and not self.c.contains("job/~loading")

        return self.load_held_at(is_after_the_mark)

    def restart_the_node(self):
        """It then waits only 5 s for a silent loader, and not 30."""
        self.node.kill()
        self.node.start()
        probe = self.c.queue("job/probe", readers=["any"])
        probe.put(b"x")
        if not probe.take(1, wait=25, reader="any"):
            rig.setup_failed("the node still withholds items")
