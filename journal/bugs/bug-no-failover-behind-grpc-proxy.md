# Nothing failed over behind etcd's gRPC proxy

**Found by** a model that read etcd's source, and then ran etcd 3.4.23's proxy.

**How it showed.** The cluster was founded, and `stat` said "etcd reachable". After one kill, 40 of 60 puts still failed 68 s later.

**Cause.** Each renewal of a lease closed its stream's input with its request. The proxy cancels a stream at the end of its input, before it answers. `etcd_reachable` looked only at reads.

**Fix.** A renewal closes its input after the answer. A node whose renewals or grants have failed for 2 s reports etcd as out of reach, and `stat` counts such nodes, where it had shown one node's view.

**Rejected.** Cancelling the stream after the answer saves a round trip. But by reading, etcd would count each renewal as a failed call in its metrics.

**Tests.** `etcd/no_failover_behind_etcds_grpc_proxy` and `ControllerTest.ANodeThatCannotRenewItsLeaseSaysThatEtcdIsOutOfReach`.
