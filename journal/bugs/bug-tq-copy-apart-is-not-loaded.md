# `load_storage_checkpoint` restored nothing from a folder of its own

**Found by** a model tester.

**How it showed.** All four low-level calls returned, and reads raised `StorageKeyNotFoundError`.

**Cause.** The load of the controller's file looked for the copy only beside that file.

**Fix.** The process remembers a copy that it was given first, and one that comes second restores the rows that are missing.

**Tests.** The case `tq_copy_in_its_own_folder_is_not_loaded`, and `test_storage_in_a_folder_of_its_own_is_loaded`.

**Cost.** None.
