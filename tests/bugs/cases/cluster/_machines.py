"""A cluster whose nodes each have a network namespace, joined by a bridge."""

import subprocess
import types

from tests.bugs import rig

HUB = "10.9.0.254"  # etcd and the clients.


def sh(command, **options):
    subprocess.run(command, shell=True, check=True, text=True, **options)


class Machines(rig.Cluster):
    def __init__(self, count, mib, **settings):
        sh(f"ip link add hub type bridge && ip addr add {HUB}/24 dev hub && ip link set hub up")
        sh("ip link set hub address 02:00:00:00:00:fe")
        etcd = rig.Etcd(start=False)
        etcd.url = f"http://{HUB}:2379"
        etcd.start()
        super().__init__(count, mib, etcd=etcd, allow_unauthenticated="true", **settings)

    def machine(self):
        """Gives the command that enters a new machine, and its address."""
        number = self._made = getattr(self, "_made", 0) + 1
        keeper = rig.spawn(
            "unshare", "--net", "sh", "-c", "echo; exec sleep 9999", stdout=subprocess.PIPE
        )
        keeper.stdout.readline()
        enter, ip = f"nsenter -t {keeper.pid} -n", f"10.9.0.{number}"
        sh(
            f"ip link add v{number} type veth peer name eth0 netns {keeper.pid} && "
            f"ip link set v{number} master hub up && {enter} sh -c "
            f"'ip link set lo up; ip addr add {ip}/24 dev eth0; ip link set eth0 up'"
        )
        return enter, ip

    def add(self, **settings):
        enter, ip = self.machine()
        wrapper = types.SimpleNamespace(wrapper=enter.split())
        node = super().add(**{"clock": wrapper, "listen": f"{ip}:7400"} | settings)
        node.enter, node.ip = enter, ip
        return node


def cut(node, incoming="", outgoing=""):
    """Each is a list of nft rules for that node's machine."""
    rules = (
        f"table inet cut {{ chain i {{ type filter hook input priority "
        f"0; iif lo accept; {incoming}\n}};"
        f" chain o {{ type filter hook output priority 0; oif lo accept; {outgoing}\n}}; }}"
    )
    sh(f"{node.enter} nft -f -", input=rules)


def mend(node):
    sh(f"{node.enter} nft flush ruleset")
