# `/readyz` failed whenever a node's membership lapsed

**Found by** a model's review. A DaemonSet's update deletes unready pods at once, whatever `maxUnavailable` says. So an outage during a rollout
would restart every node together.

**Cause.** `/readyz` meant both "has caught up" and "serves just now".

**Fix.** It stays 200 once it has been. The `ready` statistic and its alert still show a lapse.

**Test.** `test_a_node_that_has_been_ready_stays_so_while_its_membership_lapses`. Kubernetes itself was not run.

**Cost.** A load balancer that goes by `/readyz` keeps a lapsed node.
