"""Nodes that share an etcd."""

import ctypes
import os
import subprocess
import time
from unittest import mock

import leasehold

from .etcd import Etcd
from .nodes import Node, init
from .outcome import setup_failed, until
from .programs import BINARY

FEW_THREADS = {"threads": 2, "fetch_threads": 1}
LEAN = {"threads": 1, "fetch_threads": 1, "socket_dir": "none"}


class Cluster:
    """Node i is on `hosts[i]`, or else on h<i>. `each(i)` gives settings of its own."""

    def __init__(self, count, mib, *, etcd=None, hosts=None, each=lambda i: {}, **settings):
        self.etcd, self.nodes = etcd or Etcd(), []
        self._mib, self._settings = mib, settings
        for i in range(count):
            self.add(wait=False, **({"host": hosts[i]} if hosts else {}), **each(i))
        # One that missed the first map would have to be given its share by moves.
        until(lambda: all("joining" in n.logged() or not n.running for n in self.nodes), 20)
        init(**self.nodes[0].settings).wait(60)
        for node in self.nodes:
            node.await_ready()
        self.c = self.client()
        self.settle(180 if count > 20 else 60)  # Sixty that join in turn take half a minute.

    def add(self, **settings):
        usual = {"etcd": self.etcd.url, "host": f"h{len(self.nodes)}"}
        self.nodes.append(Node(self._mib, **usual | self._settings | settings))
        return self.nodes[-1]

    @property
    def addresses(self):
        return ",".join(node.address for node in self.nodes)

    def client(self, **options):
        return leasehold.Client(self.addresses, **options)

    def client_on(self, number, **options):
        """A connected client on that node's host."""
        with mock.patch.dict(os.environ, LEASEHOLD_HOST=self.nodes[number].host):
            client = self.client(**options)
            client.contains("anything")
        return client

    def cli(self, *words):
        command = [BINARY, *words, "--address", self.addresses]
        return subprocess.run(command, capture_output=True, text=True, timeout=80, check=False)

    def stop(self):
        self.cli("stop").check_returncode()
        for node in self.nodes:
            node.process.wait(60)

    def recover(self, *words):
        """Runs `leasehold recover`, once no partition waits for a node."""
        self.until(lambda view: all(member["up"] for member in view["members"]))
        done = self.cli("recover", *words)
        return done.stdout if done.returncode == 0 else setup_failed(done.stdout + done.stderr)

    def _observer(self):
        running = ",".join(node.address for node in self.nodes if node.running)
        return leasehold.Client(running or self.addresses, timeout=2, transport="tcp")

    def stats(self):
        """Of the members that answer."""
        with self._observer() as client:
            return [each for each in client.stats() if each.get("up") and "cluster" in each]

    def view(self):
        return max((each["cluster"] for each in self.stats()), key=lambda view: view["epoch"])

    def brief(self):
        if not (view := until(self.view, 1)):
            return "no answer"
        figures = ("epoch", "copies_missing", "lost_partitions")
        figures += ("partitions_repairing", "partitions_no_room", "partitions_unavailable")
        members = [(member["up"], member["partitions"]) for member in view["members"]]
        return {name: view[name] for name in figures} | {"members": members}

    def _placement(self):
        with self._observer() as client:
            placement = client.admin({"op": "placement"})
        nodes = {node.address: node for node in self.nodes}
        return [nodes.get(address) for address in placement["members"]], placement["chains"]

    def members(self):
        """The nodes' numbers, in the map's order."""
        return [self.nodes.index(node) for node in self._placement()[0]]

    def chains(self):
        """Each partition's nodes, head first."""
        members, chains = self._placement()
        return [[members[i] for i in chain] for chain in chains]

    def locator(self):
        """Gives a function from a key that ends in a {tag} to the nodes that now hold it."""
        xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
        xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
        chains = self.chains()

        def nodes_of(key):
            tag = key[key.index("{") + 1 : -1].encode()
            return chains[xxh3(tag, len(tag)) % len(chains)]

        return nodes_of

    def tags(self):
        """Gives a function from two nodes' numbers to a {tag} whose keys are now on those two."""
        nodes_of, tags = self.locator(), {}
        for tag in (f"{{t{number}}}" for number in range(3000)):
            tags.setdefault(tuple(map(self.nodes.index, nodes_of(tag))), tag)
        return lambda a, b: tags.get((a, b)) or tags[b, a]

    def until(self, test, seconds=40):
        return until(lambda: test(self.view()), seconds)

    def settles(self, seconds=60, quiet=1.0):
        """Gives the view, once the running nodes are up, no copy is missing, and nothing moves."""

        def whole(view):
            up = {member["address"]: member for member in view["members"] if member["up"]}
            if view["copies_missing"] or view["partitions_repairing"]:
                return None
            if any(node.running != (node.address in up) for node in self.nodes):
                return None
            if not all(member["partitions"] or member["draining"] for member in up.values()):
                return None
            time.sleep(quiet)
            return view if self.view()["epoch"] == view["epoch"] else None

        return self.until(whole, seconds)

    def settle(self, seconds=60, quiet=1.0):
        return self.settles(seconds, quiet) or setup_failed(f"no whole cluster: {self.brief()}")
