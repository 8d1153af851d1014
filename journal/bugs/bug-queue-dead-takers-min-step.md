# A dead trainer's `min_step` dropped the resumed job's items

**Found by** a model tester.

**How it showed.** A trainer was killed in `take(min_step=98)`, and its child kept the sockets open. After a rollback to step 50, 40 of 60 loaded items were dropped.

**Cause.** The take stayed parked for 10 s, and its node went on telling the others of it.

**Fix.** A prefix's removal, or a load, answers every parked take that has a `min_step`. A live one asks again.

**Test.** The case `dead_trainers_min_step_drops_the_resumed_jobs_items`.

**Cost.** None.
