# Waiting TransferQueue puts blocked the clears that would make room

**Found by** a model tester of the clients and connectors.

**How it showed.** With 100 producers and a consumer in one process, about 60 of 100 puts ended in `Full`.

**Cause.** Puts waited for room on the 32 threads that are meant for calls that do not wait. A put also held the lock on the list of fields while it waited.

**Fix.** Puts and reads use the threads for waiting calls, and the list needs no lock.

**Tests.** `test_puts_that_wait_for_room_do_not_hold_up_the_clears_that_make_it` in `python/tests`, and `tests/bugs/cases/transfer_queue/waiting_puts_block_the_consumer.py`.
