# With two savers in a process, a TransferQueue checkpoint lacked samples

**Found by** a model tester.

**How it showed.** 18 of 2,238 saves returned, loaded, and then gave `StorageKeyNotFoundError`.

**Cause.** A saver ended the pause of the process's last save, between that one's two calls. Its copy then had the present rows, and not those of its controller's file.

**Fix.** Saves that may still get a copy are kept by folder. A copy that is saved alone takes a pause of its own, and is checked like any other.

**Tests.** The case `tq_two_savers_in_a_process_lose_samples`.

**Cost.** A low-level save may wait up to 3 s for the pause of one to another folder.
