# Asking a silent member of etcd for its size ended the node's lease

**Found by** a model that read the code. On real nodes, 4 of 4 leases ended.

**Cause.** Only a failed poll turns a node from a silent member in time. A poll that went on to ask for the list of members waited a whole lease for it, and then stayed with that member.

**Fix.** That request has the poll's own time limit, and its failure turns the node to the next URL.

**Test.** `etcd/member_that_falls_silent_over_its_size_ends_leases`.

**Wrong guess:** that the keep-alive itself asked for the size. It was only sent to the wrong member.
