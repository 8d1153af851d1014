# `drain` waits for ever if etcd loses its order

**Found by** a model tester of the operator's tools.

**Cause.** The command gives its order once. If etcd is emptied before the editor has obeyed, the map never shows it.

**Open.** The command should repeat the order until the map has it. That was not finished.

**Test.** `operator/drain_waits_for_ever_for_an_order_that_etcd_lost`, which is expected to fail.
