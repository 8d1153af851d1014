"""A disk of the case's own: ext4 on a sparse file. It goes with the case's mount namespace.

Writes fail below the file system, as on a dying disk or a thin volume that has run out. Do not
shrink the loop device instead: ext4 then retries its reads for ever, and cannot be killed.
"""

import fcntl
import os
import struct
import subprocess

from tests.bugs import rig

BLOCK, FIBMAP = 4096, 1


def _run(*command):
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


class Disk:
    def __init__(self):
        rig.needs_root()
        self._pool, self.path, self._old = rig.folder(), rig.folder(), {}
        self._image = f"{self._pool}/image"
        _run("mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", self._pool)
        _run("mkfs.ext4", "-q", f"-b{BLOCK}", "-O", "^has_journal", self._image, "512M")
        options = "loop,errors=continue,noinit_itable,noauto_da_alloc"  # No writes at odd times.
        _run("mount", "-o", options, self._image, self.path)

    @staticmethod
    def blocks_of(path, start):
        """Where the file lies, from `start` on. Asking makes ext4 write the file back."""
        with open(path, "rb") as file:
            numbers = range(start // BLOCK, os.path.getsize(path) // BLOCK + 1)
            places = [fcntl.ioctl(file, FIBMAP, struct.pack("i", each)) for each in numbers]
        return {struct.unpack("i", each)[0] * BLOCK for each in places} - {0}

    def fail(self, blocks=()):
        """Writes of new blocks fail, and so do those of `blocks`."""
        with open(self._image, "rb") as image:
            self._old = {at: os.pread(image.fileno(), BLOCK, at) for at in blocks}
        for at in blocks:
            if at - BLOCK not in blocks:
                end = next(each for each in range(at, 1 << 40, BLOCK) if each not in blocks)
                _run("fallocate", "-p", f"-o{at}", f"-l{end - at}", self._image)
        used = os.stat(self._image).st_blocks * 512
        _run("mount", "-o", f"remount,size={used}", self._pool)

    def mend(self):
        """Blocks whose writes failed still have what they had."""
        _run("mount", "-o", "remount,size=1g", self._pool)
        with open(self._image, "r+b") as image:
            while self._old:
                at, old = self._old.popitem()
                os.pwrite(image.fileno(), old, at)

    @staticmethod
    def write_back(path):
        """As the kernel does within 30 s. Gives the error, if any."""
        with open(path, "rb") as file:
            try:
                return os.fdatasync(file.fileno())
            except OSError as error:
                return error.strerror

    @staticmethod
    def uncache(path):
        """As the kernel does with clean pages when it needs memory."""
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
