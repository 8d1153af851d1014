# Open: nodes do not start on a slow link to etcd

**Found by** a model's [measurements](../cluster/restart-behind-a-short-link-to-etcd.md). `etcd/nodes_do_not_start_on_a_slow_link` is expected to fail: at 0.3 Mbit/s each, none of six is ready in 30 s.

**Cause,** by reading. Reads have a fixed time limit, and one that is given up still uses the link. Each poll also reads the node's own registration again, and the editor's reads everyone's.
After a stop these list a version for each copy, which is 14 KB on one node of six.

**Tried, and undone.** Each call's limit was raised to four times the round trip of the last few keep-alives. In one run, five of six were ready in 30 s, but a node still lost etcd at the end.
It would also keep a node longer with a silent member. Reading only the registrations that have changed was not tried.
