# On NFS, a save could free the file that a load was reading

**Found by** a model that read the code against the manuals.

**How it showed.** It was not shown on NFS, which was not at hand.

**Cause.** NFS frees a file with its last name, though another host has it open.

**Fix.** A load locks the file for reading. A save that replaces a locked file leaves it a name, which a later save removes.

**Tests.** `test_a_replaced_save_keeps_a_name_while_a_load_reads_it`, on a local file system.

**Cost.** Such a folder holds two saves until the next.
