"""An etcd of one member."""

import shutil
import subprocess

from ...rig.etcd import etcd_command, etcd_identity
from .network import free_address
from .outcome import until
from .programs import folder, spawn


class Etcd:
    def __init__(self, *, start=True):
        self.url, self._peers = f"http://{free_address()}", {"default": f"http://{free_address()}"}
        self.folder = folder()
        if start:
            self.start()

    def start(self):
        self.process = spawn(
            *etcd_command(self.url, self.folder, self._peers),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        until(self._answers, 30, "etcd's start")

    def _answers(self):
        done = self.ctl("get", "anything")
        return done.returncode == 0 or b"user name is empty" in done.stderr

    def ctl(self, *words):
        command = ["etcdctl", "--endpoints", self.url, *words]
        return subprocess.run(command, capture_output=True, check=False)

    def add_user(self):
        """Turns authentication on, and gives the settings with which a node logs in."""
        for words in (
            "user add root:root-password",
            "user grant-role root root",
            "user add cache:cache-password",
            "role add cache",
            "role grant-permission cache --prefix readwrite /leasehold/default/",
            "user grant-role cache cache",
            "auth enable",
        ):
            self.ctl(*words.split()).check_returncode()
        return {"etcd_user": "cache", "etcd_password": "cache-password"}

    def kill(self):
        self.process.kill()
        self.process.wait()

    def empty(self):
        self.kill()
        shutil.rmtree(self.folder)
        self.start()

    def back_up(self):
        """Gives a function that starts it again with what it has now."""
        backup = f"{folder()}/backup"
        self.ctl("snapshot", "save", backup).check_returncode()

        def restore():
            self.kill()
            shutil.rmtree(self.folder)
            self.ctl(
                *("snapshot", "restore", backup),
                *etcd_identity(self.folder, self._peers),
            ).check_returncode()
            self.start()

        return restore
