# Pickles and metrics carry more than they seem to

**Found by** a model that read the docs for what they admit. None of the three breaks a promise, and none was changed.

| What | Why it stays |
|---|---|
| A pickled client holds the `secret` that it was given (`python/pickled_client_holds_its_secret`) | The pickle must let a process connect that shares nothing else with its maker, so it is the credential however it is encoded. With `secret_file` it holds only the path. Refusing to pickle would break workers that are started by `spawn` |
| TransferQueue's values may be unpickled, so a holder of the secret can run code in a job's readers | Columns may hold any object, as with the built-in backend, and only pickle restores those. A signature would need a key that the job has and the cluster lacks, and a checkpoint is loaded by other jobs. TransferQueue's own sockets unpickle what they are sent, with no secret |
| `/metrics` shows the names of queues and clients | They are the labels that make those metrics of use, and dashboards rely on them. The port is off by default, and can listen on loopback |

Three other openings each need a right that was granted, and were left.

| What | Why it stays |
|---|---|
| A removed job that had `shared_memory` can still read the segment | Linux cannot revoke another process's mapping. The node would have to move all of its memory to a new file |
| With no user namespaces, the node's own user can write the segment | That user owns the file |
| The cluster's secret can act as a node | It is the nodes' own secret. A job's cannot |
