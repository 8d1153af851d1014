# A fork that waited for an import released another's lock

**Found by** a model's reading.

**How it showed.** A fork beside the first use of PyTorch printed `release unlocked lock`.

**Cause.** The fork had listed its hooks before it waited. The import then added that of `concurrent.futures.thread`, of which only the second half ran.

**Fix.** That module is imported with the package.

**Test.** `test_a_fork_that_waits_for_an_import_releases_no_lock_of_others`.
