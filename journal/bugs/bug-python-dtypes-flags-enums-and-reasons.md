# Five small bugs of the Python client

**Found by** model testers. The cases are in `tests/bugs/cases`.

| How it showed | Cause | Fix | Case |
|---|---|---|---|
| Renaming one array's fields renamed those of every later get | All shared one cached dtype | A dtype with fields is copied for each array | `python/renaming_fields_changes_every_later_get` |
| `put_many_under` took `True` for a `ttl` or `reads`, and the values went | The check did not look into lists or variants | Their elements are strict | `python/put_many_under_takes_true_for_a_ttl` |
| An enum's member with a NumPy value could not be decoded | Its value was compared with a tuple | Only values of one type are compared | `python/stored_enum_cannot_be_decoded` |
| A `forkserver` child left the kept values of an interrupted put | The hook for its exit was set only by a fork after the import | An import in a child sets it too | `python/forkserver_child_leaves_the_values_of_an_interrupted_put` |
| Other ranks of a refused publish or fetch, and a load that passed a job's limit, had no `reason` | Only the class and the text were passed on | The reason goes with them | `weights/other_ranks_of_a_refused_publish_get_no_reason` |
