# `queue take --add` hung beside its worker, or stored half a part

**Found by** a model tester, on real processes.

**How it showed.** With `queue take --add reward=PIPE | worker > PIPE`, a worker that read to the end waited for ever. Ctrl-C ended the worker, and the command stored `0.9` for `0.987654`.

**Cause.** The command kept its output open, and had a reader of its own that took the end of the pipe for the end of the value.

**Fix.** It closes its output first, and reads with `Input`, as every other command does.

**Tests.** `take_command_hangs_beside_a_worker_that_reads_to_the_end` and `interrupted_take_command_stores_half_of_an_added_part`.

**Cost.** An added file that cannot be read exits with 8, as for a put.
