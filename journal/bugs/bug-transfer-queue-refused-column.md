# A TransferQueue put that the controller refused returned, and lacked fields

**Found by** a model tester.

**How it showed.** A put had a jagged column where an earlier sample had `None`, or another dtype. It returned, and reads gave none of its later fields.

**Cause.** The ledger ignored a `False` from `update_production_status`, which by then has marked every field ready and described only some.

**Fix.** The ledger first tries each column on a copy of its description, in every partition of the put. If one fails, the put raises `InvalidArgument` and changes nothing. We could have recorded the fields one at a time, but the controller would then not know of the refused one.

**Test.** `transfer_queue/tq_put_of_another_dtype_loses_its_other_fields`, and `test_a_put_that_the_controller_cannot_describe_changes_nothing` in `python/tests/transfer_queue_cases.py`.

**Cost.** On TransferQueue 0.1.11 such a put now raises, where the built-in backend only logs an error.
