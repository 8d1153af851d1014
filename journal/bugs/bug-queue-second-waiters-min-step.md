# A second waiter's `min_step` dropped nothing on other nodes

**Found by** a model tester.

**How it showed.** 40 of 60 unfinished items outlasted its wait of 5 s.

**Cause.** A want carried only the first waiter's.

**Fix.** The want that is repeated each second carries the highest of those whose connections are open.

**Test.** The case `min_step_of_a_second_waiter_drops_nothing_elsewhere`.

**Cost.** None.
