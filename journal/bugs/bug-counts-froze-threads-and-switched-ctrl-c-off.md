# Counts froze every Python thread, and switched Ctrl-C off

**Found by** model testers.

**How it showed.** Dropping a client that owed a count to a paused node stopped all threads for 10 s. Counted gets beside a thread that called `os.system` left SIGINT ignored for good.

**Cause.** The client's destructor kept the GIL. A count saved the `SIG_IGN` that `system` had set, and restored it after `system` had ended.

**Fix.** The destructor lets go of the GIL. An ignored signal is never displaced, and only the holding handler is ever replaced.

**Tests.** `python/dropped_client_with_a_count_owed_freezes_every_thread` and `python/counted_gets_beside_os_system_switch_ctrl_c_off`.
