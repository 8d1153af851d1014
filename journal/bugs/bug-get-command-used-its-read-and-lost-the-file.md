# `leasehold get` used its read, and then could not name its file

**Found by** two model testers.

**How it showed.** The folder was renamed during the wait, or another host's `get` deleted the partial file. The command exited with 8, and the value was nowhere. A target that was a mount point used the read too.

**Cause.** The file was linked after the count. A free `flock` was taken for a dead owner, though some shared folders keep locks to one host.

**Fix.** The whole file gets a hidden name before the count, which no `get` removes. Partial files name their machine and mount, and only those are cleaned up. A mount point is refused at once.

**Tests.** `field/get_uses_its_read_though_it_cannot_name_its_file` and `field/get_on_another_host_deletes_a_file_that_is_being_written`.

**Cost.** A `get` that is killed during its count leaves a file that ends in `.whole`, which may be the only copy. Partial files from before a reboot stay.
