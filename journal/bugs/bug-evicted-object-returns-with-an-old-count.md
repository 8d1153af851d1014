# An evicted `reads` object came back with an old count

**Found by** a model tester. 22cea203 has it too. It is open.

**How it showed.** 1,500 `reads=2` objects had one abandoned lease each, so one read made them evictable. A node was killed and
restarted under put load while each was read once. 11 to 30 then reached two more readers. Only the surviving copy had evicted them.

**Cause,** by reading. The returning copy keeps an old value, with its old tally, if the head holds that version (`on_check_reply`).
The tally is left to the head's repair, which sends nothing if the head evicts the object first.

**Test.** `tests/bugs/cases/reads/evicted_object_returns_with_an_old_count.py`.
