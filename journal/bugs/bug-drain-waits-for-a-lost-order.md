# `drain` waited for ever if etcd lost its order

- **Found by** a model tester of the operator's tools.
- **Showed** as a command that never ended, while nothing moved.
- **Cause:** it gave its order once. If etcd was emptied before the editor had obeyed, the map never showed it.
- **Fix:** it repeats the order every 2 s until the map has it. A command that does not wait has only etcd's word, and its order is lost with etcd as before.
- **Test:** `operator/drain_waits_for_ever_for_an_order_that_etcd_lost`.
