# One rank's refused `wait` hung the others

**Found** by a model tester. With `into=model` they stayed in a collective call.

**Cause.** The arguments were checked before the module's meshes were known.

**Fix.** The module is looked at first.

**Tests.** `tests/bugs/cases/weights/one_ranks_bad_wait_hangs_a_fetch_into_a_module.py`.
