# Killed fetches filled the disk, and three smaller faults at the command's edges

**Found by** a model that read other systems' bug reports.

**How it showed.** After three kills of `weights fetch` on a disk with room for three models, the next had no space. Each had left a hidden file.

**Fix.** The file has no name until it is whole (`O_TMPFILE`). Where a file system lacks that, as NFS does, it has a hidden name and a lock, and the next writer in that folder removes those that nobody has locked.

**Rejected.** Sweeping alone, since each `get` would list its folder, and nothing would be freed until then. One fixed hidden name for each target, since jobs name their files by step.

**Left.** A kill between the link and the rename, which are two calls in a row, leaves one hidden file.

**Test.** `field/killed_fetches_fill_the_disk`.

| Also found | Fix | Test |
|---|---|---|
| A file of 1 MiB or more on FUSE with direct I/O could not be mapped, and so not stored | It is read, as a pipe is | `field/publish_of_a_file_on_a_fuse_mount_fails` |
| `GET http://HOST/metrics` gave 404 | The path is taken from a whole URL too | `HttpServer.ATargetMayBeAWholeUrl` |
| A bad `eviction` in a file had no line number, nor had any value that was out of range | The checks that concern one option run on each value alone, whose place is known | `tests/cli/test_serve.py` |
